"""Another process writes to an output path between a cell's write and its read."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.cluster import wait_until
from tests.support.network_file_system import can_mount, mount_network_file_system
from tests.support.notebooks import Project

DEFINITIONS = """
import os, shutil, subprocess, time, recell
from pathlib import Path

@recell.task
def write_file(text):
    Path("out").write_text(text)

@recell.task
def read_file():
    return Path("out").read_text() if os.path.exists("out") else "absent"

def wait_for_interference():
    Path({logs!r}, "written").touch()
    while not Path({logs!r}, "continue").exists():
        time.sleep(0.01)

@recell.task
def write_and_read(reads_in_task):
    write_file.submit("30").result()
    wait_for_interference()
    return read_file.submit().result() if reads_in_task else read_file()
"""
WRITE_IN_TASK, READ_IN_TASK = "write_file.submit('30').result()", "read_file.submit().result()"
SEQUENCE = "{}\nwait_for_interference()\nprint({})"
CELLS = {
    "cell, cell": SEQUENCE.format("write_file('30')", "read_file()"),
    "cell, task": SEQUENCE.format("write_file('30')", READ_IN_TASK),
    "task, cell": SEQUENCE.format(WRITE_IN_TASK, "read_file()"),
    "task, task": SEQUENCE.format(WRITE_IN_TASK, READ_IN_TASK),
    "program, no reader": SEQUENCE.format("os.system('printf 30 > new && mv new out')", "30"),
    "nested task, nested task": "print(write_and_read.submit(True).result())",
    "nested task, parent task": "print(write_and_read.submit(False).result())",
}


def replace_file(path):
    path.with_name("other").write_text("99")
    path.with_name("other").replace(path)


INTERFERENCES = {
    "overwrite": lambda path: path.write_text("99"),
    "replace": replace_file,
    "delete": os.unlink,
}


@pytest.fixture
def project(cluster, tmp_path):
    return Project(tmp_path)


@pytest.mark.parametrize("interference", INTERFERENCES)
@pytest.mark.parametrize("writer_and_reader", CELLS)
def test_bytes_of_another_process_are_not_saved(project, writer_and_reader, interference):
    logs, path = project.log_directory, project.directory / "out"
    project.write_notebook([DEFINITIONS.format(logs=str(logs)), CELLS[writer_and_reader]])
    with ThreadPoolExecutor(1) as executor:
        racing_run = executor.submit(project.run)
        wait_until((logs / "written").exists, background=racing_run)
        INTERFERENCES[interference](path)
        (logs / "continue").touch()
        assert racing_run.result().get_reason(2).startswith("runs every time")
    assert project.run().texts[1] == "30\n"
    assert path.read_text() == "30"


def test_cell_sees_the_writer_that_opened_its_path_earlier(project):
    """The earlier writer causes no event while the later cell runs."""
    logs, path = project.log_directory, project.directory / "out"
    definitions, colleague = DEFINITIONS.format(logs=str(logs)), project.copy_for_colleague()
    project.write_notebook([definitions, "with open('out', 'w'): wait_for_interference()"])
    cells = [f"open({str(path)!r}, 'w').close()"]
    with ThreadPoolExecutor(1) as executor:
        earlier_run = executor.submit(project.run)
        try:
            wait_until((logs / "written").exists, background=earlier_run)
            assert "another process" in colleague.run(cells).get_reason(1)
        finally:
            (logs / "continue").touch()
    assert colleague.run(cells).executed == [1]
    assert colleague.run(cells).executed == []


OWN_SEQUENCES = {
    "times, modes and links": "write_file('1'); os.utime('out', (1, 1)); os.chmod('out', 0o600); "
    "shutil.copy2('out', 'copy'); Path('link').unlink(missing_ok=True); os.link('out', 'link'); "
    "write_file('22')",
    "two handles": "with open('out', 'w') as a, open('out', 'a') as b: a.write('1'); b.write('2')\ndel a, b",
    "rename while open": "with open('new', 'w') as f: os.replace('new', 'out'); f.write('1')\ndel f",
    "task overwrites cell": f"write_file('1'); {WRITE_IN_TASK}",
    "cell overwrites task": f"{WRITE_IN_TASK}; write_file('1')",
    "cell deletes task's file": f"{WRITE_IN_TASK}; os.unlink('out')",
}


@pytest.mark.parametrize("sequence", OWN_SEQUENCES)
def test_changes_by_the_work_itself_are_no_conflict(project, sequence):
    definitions = DEFINITIONS.format(logs=str(project.log_directory))
    result = project.run([definitions, f"{OWN_SEQUENCES[sequence]}\nprint({READ_IN_TASK})"])
    assert "runs every time" not in result.get_reason(2)
    assert project.run().executed == []


@pytest.mark.skipif(not can_mount(), reason="mounting needs root and /dev/fuse")
@pytest.mark.parametrize("final_text", ["99", "30"])
def test_rewrite_from_another_machine_within_one_timestamp_tick_is_not_saved(cluster, tmp_path, final_text):
    server = tmp_path / "logs"  # Its writes are not observed.
    with mount_network_file_system(server, tmp_path / "mount", timestamp_resolution_ns=10**18) as mount:
        source = (
            f"from pathlib import Path; own, other = Path('{mount.path}/out'), Path('{server}/out')\n"
            "own.write_text('30'); own.read_text(); other.write_text('99')\n"
            f"print(own.read_text()); other.write_text('{final_text}');"
        )
        result = Project(tmp_path).run([source])
    assert result.texts == ["99\n"] and "another process" in result.get_reason(1)
