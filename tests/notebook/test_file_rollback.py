"""A run that goes back to an earlier cell leaves the files of a fresh run, or fails and loses none."""

import os

import pytest

from recell.notebook.replay.file_rollback import EntryChange, FileRollback
from recell.tracing.files.signatures import read_entry_version
from recell.tracing.hooks.writers import MIN_PARALLEL_REMOVAL_COUNT
from recell.tracing.outputs.previous_entries import MAX_CONTENT_SIZE, PreviousEntries
from tests.support.notebooks import Project

IMPORTS = "import logging, os, recell, shutil, tempfile\nfrom pathlib import Path"
SETUP = """scratch = tempfile.TemporaryDirectory()
def append_row(name='a'):
    with open(f'data/{name}', 'a') as file:
        file.write('+')
def run_task(function):
    return recell.task(function).submit().result()"""
UNREPEATABLE = "sample = os.urandom(8)\nitems = (item for item in sample)"
CONSUMER = "print(len(list(globals()['ite' + 'MS'.lower()])))"
UPDATE = """with open('data/a', 'r+') as file:
    text = file.read()
    file.seek(0)
    file.write(str(int(text) + 20))
del file"""
INITIAL = {"a": "1", "b": "2", "tree": None, "tree/c": "3"}


@pytest.fixture
def project(cluster, tmp_path):
    project = Project(tmp_path)
    project.environment["TMPDIR"] = str(tmp_path / "temporary")
    (tmp_path / "temporary").mkdir()
    for name in filter(INITIAL.get, INITIAL):
        project.write_file(f"data/{name}", INITIAL[name])
    return project


def run_with_restart(project, sources, setup=(SETUP,), exit_code=0):
    project.run(cells := [IMPORTS, *setup, UNREPEATABLE])
    result = project.run([*cells, *sources], exit_code=exit_code)
    assert exit_code or "The run continues from cell" in result.process.stderr
    return result


def read_tree(project):
    root = project.directory / "data"
    return {
        str(path.relative_to(root)): None if path.is_dir() else path.read_text() for path in root.rglob("*")
    }


@pytest.mark.parametrize(
    ("sources", "changed", "removed"),
    [
        (["Path('data', str(len(os.listdir('data')))).write_text('5')"], {"3": "5"}, []),
        (["os.mkdir('data/new')\nappend_row('new/log')"], {"new": None, "new/log": "+"}, []),
        (["Path('data/a').write_text(Path('data/a').read_text() + '0')"], {"a": "10"}, []),
        (["!sed -i s/1/11/ data/a && rm data/b"], {"a": "11"}, ["b"]),
        (["os.rename('data/tree', 'data/old')"], {"old": None, "old/c": "3"}, ["tree", "tree/c"]),
        (["!cd data && mv a t && mv b a && mv t b"], {"a": "2", "b": "1"}, []),
        (["os.symlink('a', 'data/link')"], {"link": "1"}, []),
        (["append_row()", "os.replace('data/a', 'data/b')", "append_row('b')"], {"b": "1++"}, ["a"]),
        (
            ["run_task(lambda: os.mkdir('data/new') or os.rename('data/a', 'data/new/a'))"],
            {"new": None, "new/a": "1"},
            ["a"],
        ),
        (
            ["refs = [recell.task(append_row).submit(name) for name in ('a', './a', 'd')]"],
            {"a": "1++", "d": "+"},
            [],
        ),
        (
            [
                "run_task(lambda: os.symlink('a', 'data/link') "
                "or Path('data', str(len(os.listdir('data')))).write_text('5'))"
            ],
            {"link": "1", "4": "5"},
            [],
        ),
        ([UPDATE], {"a": "21"}, []),
        ([UPDATE, UPDATE + "\npass"], {"a": "41"}, []),
        (["run_task(lambda: run_task(append_row))\nappend_row()"], {"a": "1++"}, []),
    ],
)
def test_changes_of_discarded_cells_are_made_once(project, sources, changed, removed):
    run_with_restart(project, [*sources, CONSUMER])
    assert read_tree(project) == {name: INITIAL[name] for name in INITIAL.keys() - removed} | changed


@pytest.mark.parametrize(
    "sources",
    [
        ["shutil.move('large', scratch.name)", f"{CONSUMER}\nshutil.move(scratch.name + '/large', '.')"],
        [
            "with tempfile.TemporaryDirectory() as path:\n    shutil.move('large', path)\n"
            f"    {CONSUMER}\n    shutil.move(path + '/large', '.')"
        ],
        *(
            [
                f"{creation}\ntry:\n    shutil.move('large', path)\n    {CONSUMER}\n"
                f"    shutil.move(path + '/large', '.')\nfinally:\n    {removal}"
            ]
            for creation, removal in [
                ("path = (directory := tempfile.TemporaryDirectory()).name", "directory.cleanup()"),
                (
                    "path = tempfile.mkdtemp()\n"
                    f"for index in range({MIN_PARALLEL_REMOVAL_COUNT}):\n    os.mkdir(f'{{path}}/{{index}}')",
                    "shutil.rmtree(path)",
                ),
            ]
        ),
    ],
)
def test_large_file_is_moved_back_from_a_temporary_directory(project, sources):
    os.truncate(path := project.write_file("large", "1"), MAX_CONTENT_SIZE + 1)
    run_with_restart(project, sources)
    assert path.stat().st_size == MAX_CONTENT_SIZE + 1


def test_run_that_cannot_go_back_keeps_its_temporary_files(project, tmp_path):
    os.truncate(path := project.write_file("large", "1"), MAX_CONTENT_SIZE + 1)
    move = "shutil.copy('large', scratch.name)\nos.remove('large')"
    result = run_with_restart(project, [move, CONSUMER], exit_code=1)
    (copy_path,) = (tmp_path / "temporary").glob("*/large")
    assert f"replaced or removed the input {path}" in result.process.stderr
    assert f"kept in {copy_path.parent}" in result.process.stderr


def test_input_in_a_large_removed_tree_does_not_count_as_restored(project):
    for index in range(MIN_PARALLEL_REMOVAL_COUNT):
        project.write_file(f"data/tree/{index}", "")
    removal = "text = Path('data/tree/c').read_text()\nshutil.rmtree('data/tree')"
    rewrite = "os.mkdir('data/tree')\nPath('data/tree/c').write_text(text + '0')"
    result = run_with_restart(project, [removal, rewrite, CONSUMER], exit_code=1)
    assert "replaced or removed the input" in result.process.stderr
    assert read_tree(project)["tree/c"] == "30"


@pytest.mark.parametrize("mode", ["a", "w"])
@pytest.mark.parametrize("library_change", ["pass", "logging.addLevelName(25, 'NOTE')"])
def test_log_lines_are_written_once(project, mode, library_change):
    setup = [
        f"logging.basicConfig(filename='log', filemode={mode!r}, format='%(message)s')",
        "logging.error('kept')",
    ]
    run_with_restart(project, ["logging.error('discarded')", library_change, CONSUMER], setup)
    expected = ["kept"] * (2 if mode == "a" else 1) + ["discarded"]
    assert (project.directory / "log").read_text().split() == expected


def test_file_that_another_process_has_changed_is_kept(tmp_path):
    path, previous = str(tmp_path / "output"), PreviousEntries()
    previous.capture_entry(path)
    (tmp_path / "output").write_text("own")
    change = EntryChange(previous.entries[path], read_entry_version(path), is_published=True)
    (tmp_path / "output").write_text("another's")
    FileRollback({path: change}).restore_entries()
    assert (tmp_path / "output").read_text() == "another's"


@pytest.mark.xfail(strict=True, reason="the previous version is not captured, or not restored")
@pytest.mark.parametrize(
    "source",
    [
        "def update():\n    with open('data/a', 'r+') as file:\n        text = file.read()\n"
        "        file.seek(0)\n        file.write(str(int(text) + 20))\nrun_task(update)",
        "try:\n    run_task(lambda: append_row() or 1 / 0)\nexcept ZeroDivisionError:\n    pass",
        "append_row()\nPath('large').write_bytes(Path('large').read_bytes()[1:]);",
        "run_task(lambda: os.symlink('a', 'link') or os.unlink('link') "
        "or Path('data/a').write_text('2' + Path('data/a').read_text()))",
    ],
    ids=["update by a task", "failed task", "large input", "unstaged task"],
)
def test_uncaptured_change_is_made_once(project, source):
    os.truncate(project.write_file("large", "1"), MAX_CONTENT_SIZE + 1)
    run_with_restart(project, [source, CONSUMER])
    assert read_tree(project)["a"] == ("1+" if "append_row" in source else "21")


def test_backup_stays_with_an_update_that_cannot_be_undone(project):
    source = """if not os.path.exists('data/backup'):
    run_task(lambda: shutil.copy('data/a', 'data/backup'))
with open('data/a', 'r+') as file:
    file.write('9')"""
    with open(project.directory / "data/a"):
        run_with_restart(project, [source, CONSUMER])
    assert read_tree(project) == INITIAL | {"a": "9", "backup": "1"}


def test_directory_that_became_a_link_keeps_its_files(project):
    source = "os.rename('data/tree', 'archive')\nos.symlink('../archive', 'data/tree')"
    run_with_restart(project, [source, CONSUMER])
    assert (project.directory / "data/tree").is_symlink()
    assert (project.directory / "data/tree/c").read_text() == "3"


def test_updated_file_that_another_process_has_open_is_not_restored(project):
    with open(project.directory / "data/a"):
        result = run_with_restart(project, [UPDATE, CONSUMER])
    assert "cannot be undone" in result.process.stderr
