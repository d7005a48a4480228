"""A run goes back to an earlier cell only if that leaves the files of a fresh run. Otherwise it stops."""

import contextlib
import sqlite3

import pytest

from recell.tracing.hooks.writers import MIN_PARALLEL_REMOVAL_COUNT
from tests.support.notebooks import Project

IMPORTS = "import logging, os, recell, shutil, sqlite3, tempfile\nfrom pathlib import Path"
SETUP = """scratch = tempfile.TemporaryDirectory()
def append_row(name='a'):
    with open(f'data/{name}', 'a') as file:
        file.write('+')
def update_number():
    with open('data/a', 'r+') as file:
        number = int(file.read())
        file.seek(0)
        file.write(str(number + 20))
def prepend_digit():
    Path('data/a').write_text('2' + Path('data/a').read_text())
def run_task(function):
    return recell.task(function).submit().result()
def run_failing_task(function):
    try:
        run_task(function)
    except Exception:
        pass"""
UNREPEATABLE = "sample = os.urandom(8)\nitems = (item for item in sample)"
CONSUMER = "print(len(list(globals()['ite' + 'MS'.lower()])))"
INITIAL = {"a": "1", "b": "2", "tree": None, "tree/c": "3"}
CONTINUATION = "The run continues from cell"


@pytest.fixture
def project(cluster, tmp_path):
    project = Project(tmp_path)
    project.environment["TMPDIR"] = str(tmp_path / "temporary")
    (tmp_path / "temporary").mkdir()
    for name in filter(INITIAL.get, INITIAL):
        project.write_file(f"data/{name}", INITIAL[name])
    return project


def run_after_unrepeatable_cell(project, sources, setup=(SETUP,), exit_code=0):
    """Run `sources`, of which one has CONSUMER, after a restored cell that then has to execute."""
    project.run(cells := [IMPORTS, *setup, UNREPEATABLE])
    result = project.run([*cells, *sources], exit_code=exit_code)
    assert ("cannot go back to it" if exit_code else CONTINUATION) in result.process.stderr
    return result


def check_tree(project, changed, removed=()):
    root = project.directory / "data"
    tree = {
        str(path.relative_to(root)): None if path.is_dir() else path.read_text() for path in root.rglob("*")
    }
    assert tree == {name: INITIAL[name] for name in INITIAL.keys() - removed} | changed


@pytest.mark.parametrize(
    ("sources", "changed"),
    [
        (
            ["Path('data/a').write_text('5')", f"Path('data/d').write_text('6')\n{CONSUMER}"],
            {"a": "5", "d": "6"},
        ),
        (
            [
                "os.makedirs('data/x', exist_ok=True)\nrun_task(lambda: Path('data/x/d').write_text('6'))",
                CONSUMER,
            ],
            {"x": None, "x/d": "6"},
        ),
        (["Path('data/a').write_text('5')", "append_row()", "prepend_digit()", CONSUMER], {"a": "25+"}),
        (["run_failing_task(lambda: Path('data/d').write_text('6') / 0)", CONSUMER], {}),
    ],
    ids=["overwrite", "task output", "update of an output", "failed staged task"],
)
def test_run_goes_back_over_repeatable_changes(project, sources, changed):
    run_after_unrepeatable_cell(project, sources)
    check_tree(project, changed)


CHANGES = {
    "append": ("append_row()", "cell 4 modified data/a in place", {"a": "1+"}, []),
    "update": ("update_number()", "modified data/a in place", {"a": "21"}, []),
    "rewrite": ("prepend_digit()", "data/a has changed since cell 4", {"a": "21"}, []),
    "program": ("!sed -i s/1/11/ data/a && rm data/b", "data/a has changed", {"a": "11"}, ["b"]),
    "listing": (
        "Path('data', str(len(os.listdir('data')))).write_text('5')",
        "data has changed",
        {"3": "5"},
        [],
    ),
    "directory": ("os.mkdir('data/new')", "data/new has changed", {"new": None}, []),
    "rename": (
        "os.rename('data/tree', 'data/old')",
        "data/tree",
        {"old": None, "old/c": "3"},
        ["tree", "tree/c"],
    ),
    "link": ("os.symlink('a', 'data/link')", "data/link has changed", {"link": "1"}, []),
    "task update": ("run_task(update_number)", "update_number, which modified data/a", {"a": "21"}, []),
    "task rewrite": ("run_task(prepend_digit)", "data/a has changed", {"a": "21"}, []),
    "nested task": ("run_task(lambda: run_task(append_row))", "append_row, which modified", {"a": "1+"}, []),
    "failed task": ("run_failing_task(lambda: append_row() or 1 / 0)", "side effect", {"a": "1+"}, []),
    "crashed task": ("run_failing_task(lambda: append_row() or os._exit(1))", "side effect", {"a": "1+"}, []),
    "unstaged task": (
        "run_task(lambda: os.symlink('a', 'link') or os.unlink('link') or prepend_digit())",
        "created the symbolic link",
        {"a": "21"},
        [],
    ),
}


@pytest.mark.parametrize(
    ("name", "is_same_cell"),
    [(name, False) for name in CHANGES]
    + [
        (name, True)
        for name in ("append", "rewrite", "listing", "task rewrite", "failed task", "unstaged task")
    ],
)
def test_run_stops_instead_of_repeating_a_change(project, name, is_same_cell):
    source, description, changed, removed = CHANGES[name]
    sources = [f"{source}\n{CONSUMER}"] if is_same_cell else [source, CONSUMER]
    assert description in run_after_unrepeatable_cell(project, sources, exit_code=1).process.stderr
    check_tree(project, changed, removed)


def test_stopped_run_leaves_a_database_with_its_backup(project):
    source = """if not os.path.exists('backup.db'):
    run_task(lambda: shutil.copy('rows.db', 'backup.db'))
sqlite3.connect('rows.db').executescript('insert into rows values (2)').connection.close()"""
    with contextlib.closing(sqlite3.connect(project.directory / "rows.db")) as connection:
        connection.executescript("pragma journal_mode=wal; create table rows as select 1")
    result = run_after_unrepeatable_cell(project, [source, CONSUMER], exit_code=1)
    assert "modified rows.db in place" in result.process.stderr
    for name, expected in [("rows.db", [(1,), (2,)]), ("backup.db", [(1,)])]:
        with contextlib.closing(sqlite3.connect(project.directory / name)) as connection:
            assert connection.execute("select * from rows").fetchall() == expected


def test_run_stops_if_a_later_cell_replaced_an_input(project):
    sources = ["text = Path('data/a').read_text()", "Path('data/a').write_text(text + '0')", CONSUMER]
    result = run_after_unrepeatable_cell(project, sources, exit_code=1)
    assert "data/a has changed since cell 4 used it" in result.process.stderr
    check_tree(project, {"a": "10"})


def test_next_run_executes_every_cell_that_cannot_be_replayed(project):
    sources = ["items = (item + 1 for item in items)"]
    project.run(cells := [IMPORTS, SETUP, UNREPEATABLE, *sources])
    project.run([*cells, "append_row()", CONSUMER], exit_code=1)
    result = project.run()
    assert result.statuses[2:] == ["executed"] * 4 and result.texts[-1] == "8\n"
    assert CONTINUATION not in result.process.stderr
    check_tree(project, {"a": "1++"})


def test_log_lines_are_written_once(project):
    setup = ["logging.basicConfig(filename='log', filemode='w', format='%(message)s')"]
    result = run_after_unrepeatable_cell(project, ["logging.error('line')", CONSUMER], setup, exit_code=1)
    assert "cell 4 logged to log" in result.process.stderr
    assert (project.directory / "log").read_text() == "line\n"


@pytest.mark.parametrize(
    "sources",
    [
        ["shutil.move('data/a', scratch.name)", CONSUMER],
        [f"with tempfile.TemporaryDirectory() as path:\n    shutil.move('data/a', path)\n    {CONSUMER}"],
        *(
            [f"{creation}\ntry:\n    shutil.move('data/a', path)\n    {CONSUMER}\nfinally:\n    {removal}"]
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
def test_stopped_run_keeps_and_names_its_temporary_files(project, tmp_path, sources):
    result = run_after_unrepeatable_cell(project, sources, exit_code=1)
    (path,) = (tmp_path / "temporary").glob("*/a")
    assert path.read_text() == "1" and str(path.parent) in result.process.stderr
