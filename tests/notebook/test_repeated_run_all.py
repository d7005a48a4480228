"""A second Run All follows restored executions that may no longer be replayable."""

import contextlib

import pytest

from tests.fuzzing.campaign import create_project
from tests.notebook.test_jupyter_kernel import open_kernel
from tests.support.serialization import install_library

LIBRARY = "rows = []\ndef parse_text(text): return int(text)"
# The read makes the import cell execute again.
IMPORT = "import parsing\nlabel = open('level.txt').read()"
READER = "level = parsing.parse_text(open('level.txt').read())"


@pytest.fixture
def project(cluster, tmp_path):
    project = create_project(tmp_path)
    install_library(tmp_path / "site-packages", "parsing", "1.0", LIBRARY)
    project.write_file("level.txt", "1")
    return project


def run_all_cells(kernel, cells):
    return [kernel.execute_cell(cell, f"id{index}") for index, cell in enumerate(cells)]


@contextlib.contextmanager
def restore_and_change_input(project, cells):
    with open_kernel(project) as kernel:
        run_all_cells(kernel, cells)
    with open_kernel(project) as kernel:
        assert {item.status for item in run_all_cells(kernel, cells)} == {"restored"}
        project.write_file("level.txt", "22")
        yield kernel


@pytest.mark.parametrize(
    "cells",
    [
        [IMPORT, READER, "print(level)"],
        [IMPORT, "items = (x for x in [open('level.txt').read()])", "print(parsing.parse_text(next(items)))"],
    ],
    ids=["own input", "input of a predecessor"],
)
def test_run_all_replaces_executions_that_cannot_be_replayed(project, cells):
    with restore_and_change_input(project, cells) as kernel:
        assert [run_all_cells(kernel, cells)[-1].text for _ in range(2)] == ["22\n"] * 2


def test_execution_that_changed_a_library_is_not_skipped(project):
    with restore_and_change_input(project, [IMPORT, f"{READER}\nparsing.rows.append(level)"]) as kernel:
        assert "level.txt has changed" in kernel.execute_cell(IMPORT, "id0", "error").reply["evalue"]


def test_postponed_replay_is_required_by_the_next_user_of_its_library(project):
    # A user of ctypes is in its lineage whatever its duration.
    cells = [IMPORT.replace("parsing", "ctypes"), "level = ctypes.c_wchar(open('level.txt').read(1)).value"]
    with restore_and_change_input(project, cells) as kernel:
        assert run_all_cells(kernel, cells[:1])[0].status == "executed"
        assert (
            "level.txt has changed" in kernel.execute_cell("ctypes.c_int()", "new", "error").reply["evalue"]
        )


@pytest.mark.parametrize(
    ("seed", "omission"), [(5, "refused"), (6, "skipped"), (7, "skipped before an error")]
)
def test_result_after_an_omitted_replay_is_not_shared(project, seed, omission):
    # recell cannot see the state of libc's generator. `seed` separates the cases in the shared cluster.
    cells = [
        "import ctypes",
        f"ctypes.CDLL(None).srand({seed});",
        "for index in range(int(open('level.txt').read())):\n    ctypes.CDLL(None).rand()",
        "print(ctypes.CDLL(None).rand())",
    ]
    with open_kernel(project) as first_kernel:
        run_all_cells(first_kernel, cells[:3])
    with open_kernel(project) as complete_kernel:
        run_all_cells(complete_kernel, cells[:3])
        # This import replays the restored cells while their input is unchanged.
        assert (
            complete_kernel.execute_cell(IMPORT.replace("parsing", "ctypes"), "replay").status == "executed"
        )
        with open_kernel(project) as kernel:
            assert run_all_cells(kernel, cells[:3])[-1].status == "restored"
            project.write_file("level.txt", "2" if omission == "skipped" else "invalid")
            if omission == "skipped":
                kernel.execute_cell(cells[2], "id2")
            else:
                index = 3 if omission == "refused" else 2
                kernel.execute_cell(cells[index], f"id{index}", "error")
                project.write_file("level.txt", "1")
            kernel.execute_cell(cells[3], "id3", "error" if omission == "refused" else "ok")
        if omission == "skipped":
            complete_kernel.execute_cell(cells[2], "id2")
        output = complete_kernel.execute_cell(cells[3], "id3").text
        draw_count = 4 if omission == "skipped" else 2
        reference = f"{cells[1]}\nprint([ctypes.CDLL(None).rand() for _ in range({draw_count})][-1])"
        assert output == complete_kernel.execute_cell(reference, "reference").text


# recell cannot see this library's state, which is in the operating system.
DESCRIPTOR_LIBRARY = """import fcntl, os
_descriptor = os.pipe()[0]
_initial_size = fcntl.fcntl(_descriptor, fcntl.F_GETPIPE_SZ)
def toggle_size(count):
    for _ in range(count):
        fcntl.fcntl(_descriptor, fcntl.F_SETPIPE_SZ, _initial_size // (2 if has_initial_size() else 1))
def has_initial_size(): return fcntl.fcntl(_descriptor, fcntl.F_GETPIPE_SZ) == _initial_size"""
TOGGLING_CELLS = ["import spool", "spool.toggle_size(int(open('level.txt').read()))"]


def test_replacing_execution_leaves_the_library_state_of_a_fresh_run(project, tmp_path):
    install_library(tmp_path / "site-packages", "spool", "1.0", DESCRIPTOR_LIBRARY)
    with restore_and_change_input(project, TOGGLING_CELLS) as kernel:
        kernel.execute_cell(TOGGLING_CELLS[1], "id1")
        assert kernel.execute_cell("print(spool.has_initial_size())", "new").text == "True\n"  # 22 toggles.


@pytest.mark.parametrize("edit", ["", "\nis_toggled = True"])
def test_library_cannot_be_used_until_its_refused_cell_executes(project, tmp_path, edit):
    install_library(tmp_path / "site-packages", "spool", "3.0", DESCRIPTOR_LIBRARY)
    with restore_and_change_input(project, TOGGLING_CELLS) as kernel:
        for _ in range(2):
            reply = kernel.execute_cell("print(spool.has_initial_size())", "new", "error").reply
            assert "Cell 2 cannot be replayed, because level.txt has changed" in reply["evalue"]
        assert kernel.execute_cell("print(1)", "other").text == "1\n"
        kernel.execute_cell(TOGGLING_CELLS[1] + edit, "id1")
        assert kernel.execute_cell("print(spool.has_initial_size())", "new").text == "True\n"


def test_object_is_not_rebuilt_after_an_omitted_replay(project, tmp_path):
    install_library(tmp_path / "site-packages", "spool", "4.0", DESCRIPTOR_LIBRARY)
    cells = [*TOGGLING_CELLS, "modes = (item for item in [spool.has_initial_size()])", "print(*modes)"]
    with restore_and_change_input(project, cells[:3]) as kernel:
        kernel.execute_cell(cells[3], "id3", "error")
        project.write_file("level.txt", "1")
        assert "omitted replay" in kernel.execute_cell(cells[3], "id3", "error").reply["evalue"]
    with open_kernel(project) as kernel:
        assert run_all_cells(kernel, cells)[-1].text == "False\n"


def test_replay_is_refused_if_a_caught_task_failure_does_not_repeat(project):
    source = """import os, recell
try:
    level = recell.task(lambda: int(open('late.txt').read())).submit().result()
except OSError:
    level = 0
levels = (item for item in [level] * 2)
del level"""
    project.run([source])
    assert project.run([source, "print(next(levels))"], "--from-cell", "2").texts[-1] == "0\n"
    project.write_file("late.txt", "5")
    result = project.run([source, "print(list(levels))"], "--from-cell", "2", exit_code=1)
    assert "gives other results than those that were saved" in result.process.stderr


def test_continuation_says_that_it_omits_a_cell_whose_input_is_absent(project, tmp_path):
    install_library(tmp_path / "site-packages", "spool", "2.0", DESCRIPTOR_LIBRARY)
    reader = "print(spool.has_initial_size())"
    project.run(TOGGLING_CELLS)
    assert project.run([*TOGGLING_CELLS, reader], "--from-cell", "3").texts[-1] == "False\n"
    (project.directory / "level.txt").unlink()
    result = project.run([*TOGGLING_CELLS, f"{reader}\nis_edited = True"], "--from-cell", "3")
    assert (
        "level.txt" in result.process.stderr and "assumed to have changed no library" in result.process.stderr
    )
