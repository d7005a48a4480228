"""Every copy of a result is corrupted on disk while the cluster is down."""

import contextlib

import pytest

from recell.client.lost_results import find_entries, load_task_results
from recell.client.session import Session
from recell.notebook.checkpoints import find_checkpoint
from tests.support.notebooks import Project

MARKER = b"content-to-lose"


def build_cells(suffix_expression):
    return [
        "import hashlib, os, recell",
        "@recell.task\ndef produce():\n    COUNT('produce')\n"
        f"    return {MARKER[::-1]!r}[::-1] * 100 + {suffix_expression}\n"
        "ref = produce.submit()",
        "@recell.task\ndef consume(data, label):\n    COUNT(label)\n    return hashlib.md5(data).hexdigest()",
        "print(consume.submit(ref, 'first').result())",
    ]


def corrupt_every_copy(cluster):
    cluster.stop()
    paths = [path for path in cluster.path.glob("data/**/*.pack") if MARKER * 100 in path.read_bytes()]
    assert len(paths) == 2
    for path in paths:
        path.write_bytes(path.read_bytes().replace(MARKER * 100, MARKER.upper() * 100))
    cluster.start()


@pytest.mark.parametrize("is_deterministic", [True, False])
def test_lost_result_is_recomputed_and_descendants_are_never_mixed(
    create_cluster, tmp_path, is_deterministic
):
    cluster = create_cluster()
    project = Project(tmp_path)
    project.environment["RECELL_CLUSTER"] = str(cluster.cluster_file)
    cells = build_cells("b'fixed'" if is_deterministic else "os.urandom(8)")
    original = project.run(cells).texts[3]
    corrupt_every_copy(cluster)

    result = project.run([*cells, "print(consume.submit(ref, 'second').result())"])

    assert result.texts[3] == result.texts[4]
    assert (result.texts[3] == original) == is_deterministic
    assert result.counts == {"produce": 1, "second": 1} | ({} if is_deterministic else {"first": 1})


@pytest.mark.parametrize("edit", ["", "\nlabel = 'edited'"])
def test_run_recomputes_a_lost_result_that_no_cell_reads(create_cluster, tmp_path, edit):
    cluster = create_cluster()
    project = Project(tmp_path)
    project.environment["RECELL_CLUSTER"] = str(cluster.cluster_file)
    imports, producer = build_cells("b'fixed'")[:2]
    project.run([imports, producer])
    corrupt_every_copy(cluster)
    project.run_command("fsck", exit_code=1)  # A node notices corruption only when it reads the blob.

    assert project.run([imports, producer + edit]).counts == {"produce": 1}

    script = f"import recell; print(recell.load_checkpoint({project.name!r})['ref'].result()[-5:])"
    assert project.run_python("-c", script).stdout == "b'fixed'\n"


LINKING_SCRIPT = f"""import pathlib, recell, tempfile
@recell.task
def compute_field():
    return {MARKER[::-1]!r}[::-1] * 100
@recell.task
def submit_field():
    return compute_field.submit()
@recell.task
def write_field():
    path = pathlib.Path(tempfile.mkdtemp(), "field")
    path.write_bytes(compute_field())
    return recell.File(path)
"""


@pytest.mark.parametrize(
    "expression",
    [
        "submit_field.submit().result().result()",
        "pathlib.Path(write_field.submit().result()).read_bytes()",
        pytest.param(
            "(submit_field.submit().result(), recell.task(abs).map([0] * 10_000).result())[0].result()",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the call is no longer recent"
            ),
        ),
    ],
)
def test_next_run_recomputes_a_lost_linked_result(create_cluster, tmp_path, expression):
    cluster, project = create_cluster(), Project(tmp_path)
    project.environment["RECELL_CLUSTER"] = str(cluster.cluster_file)
    script = f"{LINKING_SCRIPT}print(len({expression}))"
    expected = project.run_python("-c", script).stdout
    corrupt_every_copy(cluster)
    project.environment["RECELL_HOME"] = str(tmp_path / "empty_home")  # It has no local copy of the File.
    project.run_python("-c", script, exit_code=None)
    assert project.run_python("-c", script).stdout == expected


def test_cell_is_not_restored_without_the_entry_of_its_task(cluster, tmp_path):
    project = Project(tmp_path)
    cells = build_cells("os.urandom(8)")[:2]
    project.run(cells)
    with contextlib.closing(Session(cluster.config, str(tmp_path))) as session:
        store, tree = session.store, find_checkpoint(session, project.name).cells[1].entry.tasks
        entries = store.run(
            find_entries(store.client, store.run(load_task_results(store.contents, [tree])), "")
        )
        store.run(store.client.discard(entries))
    assert project.run([*cells, "print(produce.submit() == ref)"]).texts[2] == "True\n"
