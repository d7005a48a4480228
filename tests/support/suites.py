"""A pytest plugin that marks the tests which `.ci/run` repeats on other platforms."""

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


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config, items):
    for marker, names in PATHS_BY_MARKER.items():
        paths = {config.rootpath / "tests" / name for name in names}
        if missing := sorted(str(path) for path in paths if not path.exists()):
            raise pytest.UsageError(
                f"PATHS_BY_MARKER[{marker!r}] in {__file__} names missing paths: {missing}"
            )
        for item in items:
            if not paths.isdisjoint([item.path, *item.path.parents]):
                item.add_marker(marker)
