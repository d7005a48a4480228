"""Paused and killed processes must neither change an output later nor leave a partial file."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from recell.formats.content import get_digest
from recell.formats.trace import EffectKind, FileEffect
from recell.tracing.files.digests import FileDigests
from recell.tracing.files.states import TEMPORARY_PREFIX
from recell.tracing.outputs.effects import install_effects
from recell.tracing.outputs.handoff import MIN_HANDOFF_SIZE, create_entry, offer_file
from recell.tracing.view import capture_view
from tests.support.cluster import wait_until
from tests.support.notebooks import Project
from tests.support.traced_process import MemoryFileStore, TracedProcess, read_tree

DEFINITIONS = """
import os, time, recell
from pathlib import Path

@recell.task
def write_file(version):
    Path("out/result").write_bytes(b"%d" % version * 1_000_000)

@recell.task
def wait_and_write(version):
    if not os.path.exists({logs!r} + "/started"):
        Path({logs!r}, "started").touch()
        while not os.path.exists({logs!r} + "/continue"):
            time.sleep(0.01)
    {write}
"""
WRITES = {
    "staged": "write_file(version)",
    "unstaged": "write_file(version); os.symlink('result', 'out/link'); os.unlink('out/link')",
    "nested": "write_file.submit(version).result()",
}


@pytest.mark.parametrize("write", WRITES)
def test_resumed_worker_leaves_the_output_of_a_later_run(create_cluster, tmp_path, write):
    cluster, project = create_cluster(stores=1), Project(tmp_path)
    project.environment["RECELL_CLUSTER"] = str(cluster.cluster_file)
    definitions = DEFINITIONS.format(logs=str(project.log_directory), write=WRITES[write])
    (project.directory / "out").mkdir()
    cluster.kill_nodes("worker-1")
    with ThreadPoolExecutor(1) as executor:
        first_run = executor.submit(project.run, [definitions, "wait_and_write.submit(1).result()"])
        wait_until((project.log_directory / "started").exists, background=first_run)
        cluster.pause_node("worker-0")
        cluster.start_nodes("worker-1")
        first_run.result()
    project.run([definitions, "wait_and_write.submit(2).result()"])
    (project.log_directory / "continue").touch()
    cluster.resume_node("worker-0")
    cluster.stop()  # Workers finish their tasks first.
    assert os.listdir(project.directory / "out") == ["result"]
    assert set((project.directory / "out/result").read_text()) == {"2"}


@pytest.fixture
def store():
    return MemoryFileStore()


def stage_file(store, tmp_path, data):
    """Return the path of a staged file with `data`, and its effect on out/result."""
    (tmp_path / "project").mkdir(exist_ok=True)
    (source := tmp_path / "staged").write_bytes(data)
    return str(source), FileEffect(EffectKind.WRITE, "./out/result", store.put_file(str(source)), 0o666)


def test_client_takes_an_offer_and_revokes_the_entries_of_other_attempts(store, tmp_path):
    directory, destination = tmp_path / "project", str(tmp_path / "project/out/result")
    for data in (b"1" * MIN_HANDOFF_SIZE, b"2" * MIN_HANDOFF_SIZE):
        source, effect = stage_file(store, tmp_path, data)
        offer_file(source, destination, get_digest(effect.content), {})
    (directory / "out").mkdir()
    create_entry(str(directory / "out"), destination, lambda path: open(path, "w").close())
    (directory / "out" / f"{TEMPORARY_PREFIX}{os.geteuid()}-of-a-killed-client").touch()
    store.files.clear()
    install_effects([effect], capture_view(directory), store, FileDigests())
    assert read_tree(directory) == {"out": None, "out/result": data}


def test_client_downloads_a_file_whose_offer_is_incomplete(store, tmp_path):
    source, effect = stage_file(store, tmp_path, data := b"1" * 5_000_000)
    os.truncate(offer_file(source, str(tmp_path / "project/out/result"), get_digest(effect.content), {}), 1)
    install_effects([effect], capture_view(tmp_path / "project"), store, FileDigests())
    assert read_tree(tmp_path / "project") == {"out": None, "out/result": data}


@pytest.mark.parametrize("stage_writes", [False, True])
def test_work_does_not_see_files_in_transit(tmp_path, stage_writes):
    (directory := tmp_path / "out").mkdir()
    create_entry(str(directory), str(directory / "result"), lambda path: open(path, "w").close())
    listings = (
        "os.listdir('out'), list(Path('out').glob('*')), glob.glob('out/.*'), os.popen('ls -A out').read()"
    )
    with TracedProcess(tmp_path) as process:
        execution = process.execute(f"result = [{listings}]; os.rmdir('out')", stage_writes)
    assert execution.result == [[], [], [], ""]
