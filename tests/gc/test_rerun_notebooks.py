"""GC with no retention deletes nothing that the committed notebooks of the rerun suite need.

It takes the cases that use `put` or `File` and the first case of some files,
or with RECELL_TEST_ALL_GC_CASES=1 all.
"""

import contextlib
import os

import pytest

from recell.cluster.blocking_store import BlockingStore
from recell.cluster.config import load_config
from recell.cluster.replication.messages import SCAN, ScanRequest, StreamKind
from recell.cluster.store_messages import GET_PLACEMENT
from recell.formats.entry import EntryKind
from tests.reruns.test_edit_cases import load_cases, prepare_version
from tests.support.bundles import run_json
from tests.support.cluster import run_cluster, wait_until
from tests.support.notebooks import Project

LOAD_SCRIPT = """
import os, pathlib, pickle, sys, recell
sys.path.insert(0, os.getcwd())
state = recell.load_checkpoint(sys.argv[1])
for name in [*sorted(state), *pathlib.Path().glob("*.pickle")]:
    try:
        value = state[name] if isinstance(name, str) else pickle.loads(name.read_bytes())
        if isinstance(value, recell.Ref | recell.RefList):
            value.result()
        elif isinstance(value, recell.File):
            os.fspath(value)
        print(name, "loads")
    except Exception as error:
        print(name, type(error).__name__)
"""


SAMPLED_FILE_NAMES = {
    "frames",
    "identity",
    "lazy_datasets",
    "locations",
    "outputs",
    "parts",
    "settings",
    "state",
}
OWN_CASES = {
    "second_read_set": [
        "use_weights = <<False|True>>",
        "values, weights = [1, 2], [3, 4]",
        "total = sum(values) * (sum(weights) if use_weights else 1)",
    ],
    "pickled_argument": [
        "import pathlib, pickle, recell\n"
        "def save_value(value): pathlib.Path('value.pickle').write_bytes(pickle.dumps(value))",
        "recell.task(save_value).submit(recell.File('data.txt')).result()",
    ],
}


def select_cases():
    for name, cells in OWN_CASES.items():
        case = {"cells": cells, "files": {"data.txt": "<<1|2>>" * 1000}, "kept_run_count": 3}
        yield pytest.param(case, id=name)
    file_names = set(SAMPLED_FILE_NAMES)
    for parameter in load_cases():
        (case,), file_name = parameter.values, parameter.id.partition("-")[0]
        if "own_cluster" in case or "known_defect" in case:
            continue
        uses_refs = any(name in cell for cell in case["cells"] for name in ("recell.put", "recell.File"))
        if uses_refs or file_name in file_names or os.environ.get("RECELL_TEST_ALL_GC_CASES"):
            file_names.discard(file_name)
            yield parameter


def list_index_keys(cluster):
    """File digests are left out: they are a cache, and a failure to write them is ignored."""
    with contextlib.closing(BlockingStore(load_config(cluster.directory.get_node_file("store-0")))) as store:
        placement = store.run(store.client.call_any(GET_PLACEMENT, None))
        requests = (
            ScanRequest(placement.version, index, StreamKind.RECORDS, b"", 10_000)
            for index in range(len(placement.partitions))
        )
        keys = [key for request in requests for key in store.run(store.client.call_any(SCAN, request))]
    return {key for key in keys if key[0] != EntryKind.FILE_DIGEST}


@pytest.fixture(scope="module")
def private_cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), "--stores", 1, "--workers", 1) as cluster:
        yield cluster


@pytest.mark.parametrize("case", list(select_cases()))
def test_gc_changes_nothing_for_an_unchanged_notebook(private_cluster, tmp_path, case):
    project = Project(tmp_path, f"project/{case.get('subdirectory', '')}")
    project.environment["RECELL_CLUSTER"] = str(private_cluster.cluster_file)
    for is_edited in (False, True):
        project.run(prepare_version(project, case, is_edited))
    expected = project.run()
    project.run_command("prune", project.name, "--keep", case.get("kept_run_count", 1))
    expected_variables = project.run_python("-c", LOAD_SCRIPT, project.name).stdout

    wait_until(lambda: run_json(project, "gc", "--keep-unused", "0s")["open_sessions"] == 0, timeout=300)
    keys = list_index_keys(private_cluster)
    project.environment["RECELL_HOME"] = str(tmp_path / "home")  # It has no local copy of a File.
    assert project.run_python("-c", LOAD_SCRIPT, project.name).stdout == expected_variables
    actual = project.run()
    # Some notebooks need a further run before all their cells are restored.
    assert {*actual.executed, *actual.replayed} <= {*expected.executed, *expected.replayed}
    if not expected.executed:
        assert (actual.texts, actual.counts) == (expected.texts, expected.counts)
        assert list_index_keys(private_cluster) == keys
    project.run_command("delete", project.name)
