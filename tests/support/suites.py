"""A pytest plugin that marks the tests which `.ci/run` repeats on other platforms, and orders the tests."""

from pathlib import Path

import pytest

# The files and directories below tests/ that have each marker.
PATHS_BY_MARKER = {
    "kernel": [
        "reruns/test_external_inputs_and_outputs.py",
        "dask_integration/test_zarr_writes.py",
        "execution/test_task_isolation.py",
        "execution/test_worker_faults.py",
        "notebook/test_jupyter_protocol.py",
        "outputs",
        "tracing",
    ],
    "libraries": [
        "bundle/test_sharing.py",
        "identity/test_values.py",
        "notebook/test_value_restoration.py",
        "client",
        "dask_integration",
        "fingerprint",
        "formats",
        "reruns/test_heatwave_edits.py",
        "notebook/test_jupyter_kernel.py",
        "notebook/test_rerun_precision.py",
        "rpc",
        "server/test_access_and_diagnostics.py",
        "server/test_dashboard.py",
    ],
}
# Parts of the ids of the slowest tests, slowest first. `pytest --durations=50` measures them.
SLOW_TEST_NAMES = Path(__file__).with_name("slow_tests.txt").read_text().split()


def list_marked_paths(config, marker):
    paths = {config.rootpath / "tests" / name for name in PATHS_BY_MARKER[marker]}
    if missing := sorted(str(path) for path in paths if not path.exists()):
        raise pytest.UsageError(f"PATHS_BY_MARKER[{marker!r}] in {__file__} names missing paths: {missing}")
    return paths


def pytest_ignore_collect(collection_path, config):
    """With only markers of PATHS_BY_MARKER in `-m`, skip the import of the other test modules."""
    markers = config.getoption("markexpr").split(" or ")
    if collection_path.match("test_*.py") and PATHS_BY_MARKER.keys() >= set(markers):
        paths = {path for marker in markers for path in list_marked_paths(config, marker)}
        return paths.isdisjoint([collection_path, *collection_path.parents]) or None
    return None


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config, items):
    for marker in PATHS_BY_MARKER:
        paths = list_marked_paths(config, marker)
        for item in items:
            if item.path.match("test_*.py") and not paths.isdisjoint([item.path, *item.path.parents]):
                item.add_marker(marker)
    # By default xdist sends long runs of consecutive tests to a process, which would get all slow tests.
    if config.getoption("maxschedchunk", None) == 1:
        # The partner cluster uses CPU time from its first test to the end of the session, so it starts last.
        items.sort(key=lambda item: (get_slowness_rank(item), "partner_cluster" in item.fixturenames))


def get_slowness_rank(item):
    return next(
        (rank for rank, name in enumerate(SLOW_TEST_NAMES) if name in item.nodeid), len(SLOW_TEST_NAMES)
    )
