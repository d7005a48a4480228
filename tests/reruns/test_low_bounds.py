"""Reaching a bound may cost a rerun, but never changes an answer.

This runs a sample of cases/*.toml with every bound set to 1. RECELL_TEST_ALL_BOUNDS=1 runs all of them.
"""

import os
import shutil
import zlib

import pytest

from tests.reruns.test_edit_cases import check_version, copy_project, load_cases
from tests.support import low_bounds
from tests.support.cluster import LocalCluster
from tests.support.notebooks import Project

SAMPLE_INTERVAL = 1 if os.environ.get("RECELL_TEST_ALL_BOUNDS") else 16
# These cases set PYTHONPATH themselves, for a cluster of their own.
CASES = [case for case in load_cases() if not case.values[0].get("own_cluster")]


@pytest.fixture(scope="module")
def bounded_environment(tmp_path_factory):
    (directory := tmp_path_factory.mktemp("bounds") / "site-packages").mkdir()
    shutil.copy(low_bounds.__file__, directory / "sitecustomize.py")
    cluster = LocalCluster(tmp_path_factory.mktemp("cluster"))
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setenv("PYTHONPATH", str(directory), prepend=os.pathsep)
        environment = {"PYTHONPATH": os.environ["PYTHONPATH"], "RECELL_CLUSTER": str(cluster.cluster_file)}
        cluster.start("--stores", 1, "--workers", 1)
    yield environment
    cluster.destroy()


@pytest.fixture(autouse=True)
def lower_bounds(bounded_environment, hide_unrequested_cluster, monkeypatch):
    for name, value in bounded_environment.items():
        monkeypatch.setenv(name, value)


def test_bounds_are_low_in_cells_and_tasks(tmp_path):
    cells = [
        "import recell\ndef get_bound():\n"
        "    from recell.fingerprint.path_flow import MAX_CALL_DEPTH\n    return MAX_CALL_DEPTH",
        "print(get_bound(), recell.task(get_bound).submit().result())",
    ]
    assert Project(tmp_path).run(cells).texts[-1] == "1 1\n"


@pytest.mark.parametrize(
    "case", [item for item in CASES if zlib.crc32(item.id.encode()) % SAMPLE_INTERVAL == 0]
)
def test_edited_notebook_equals_fresh_run_with_low_bounds(tmp_path, case):
    case = {key: value for key, value in case.items() if key not in ("executed", "replayed")}
    project = Project(tmp_path, f"project/{case.get('subdirectory', '')}")
    check_version(project, case, is_edited=False)
    check_version(copy_project(project, case) if case.get("colleague") else project, case, is_edited=True)
