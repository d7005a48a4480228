"""A run goes back to an earlier cell only if that leaves the files of a fresh run. Otherwise it stops."""

import contextlib
import os
import re
import shutil
import sqlite3
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from recell.tracing.hooks.writers import MIN_PARALLEL_REMOVAL_COUNT
from recell.tracing.outputs.kept_files import MAX_PRECAUTIONARY_SIZE
from tests.support.cluster import wait_until
from tests.support.notebook_format import nbformat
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
    stderr = run_after_unrepeatable_cell(project, sources, exit_code=1).process.stderr
    assert description in stderr
    check_tree(project, changed, removed)
    if name in ("rewrite", "program", "task rewrite", "unstaged task"):
        assert read_kept_inputs(project, stderr) == {"a": "1"}


def read_kept_inputs(project, stderr):
    root = Path(re.search(r"replaced or removed is in (\S+),", stderr)[1] + f"{project.directory}/data")
    return {str(path.relative_to(root)): path.read_text() for path in root.rglob("*") if path.is_file()}


def test_stopped_run_keeps_the_inputs_that_other_work_read(project):
    """Each of the inputs has another pair of a reader and a writer."""
    project.environment["RECELL_HOME"] = str(home := project.root / "own-home")
    inputs = ["restored", "cell", "task", "unstaged", "target", "removed"]
    inputs += [f"large/{index}" for index in range(MIN_PARALLEL_REMOVAL_COUNT)]
    for name in inputs:
        project.write_file(f"data/{name}", name)
    (project.directory / "alias").symlink_to("data/target")
    project.run(cells := [IMPORTS, SETUP, UNREPEATABLE, "text = Path('data/restored').read_text()"])
    readers = """for path in ['alias', 'data/unstaged', 'data/removed', *Path('data/large').iterdir()]:
    Path(path).read_text()"""
    writers = """Path('data/cell').read_text(), run_task(lambda: Path('data/cell').write_text('new'))
run_task(lambda: Path('data/task').read_text()), Path('data/task').write_text('new')
run_task(lambda: os.symlink('a', 'link') or Path('data/unstaged').write_text('new'))
run_task(lambda: os.remove('data/removed')), shutil.rmtree('data/large')
for name in ['restored', 'target', 'b']:
    Path('data', name).write_text('new')"""
    stderr = project.run([*cells, readers, writers, CONSUMER], exit_code=1).process.stderr
    assert read_kept_inputs(project, stderr) == {name: name for name in inputs}
    project.run([IMPORTS, SETUP, "prepend_digit()"])
    assert len(list(home.glob("backups/rewritten-*"))) == 1 and not list(home.glob("unfinished-runs/*/*"))


@pytest.mark.parametrize(
    "source",
    [
        "update_number()",
        "run_task(update_number)",
        "os.rename('data/a', 'data/moved'), Path('data/moved').write_text('new')",
        "os.utime('data/a'), prepend_digit()",
        "prepend_digit(), prepend_digit()",
        "os.link('data/a', 'other'), os.remove('data/a'), open('other', 'w').close()",
        "directory = tempfile.mkdtemp(dir='/dev/shm')\n"
        "shutil.copy('data/a', directory), open(f'{directory}/a', 'a').write('+')\n"
        "shutil.move(f'{directory}/a', 'data/a'), os.rmdir(directory)",
    ],
)
def test_stopped_run_keeps_an_input_that_it_updated_moved_or_touched(project, source):
    os.utime(project.directory / "data/a", (2**32, 2**32))
    stderr = run_after_unrepeatable_cell(project, [source, CONSUMER], exit_code=1).process.stderr
    assert read_kept_inputs(project, stderr) == {"a": "1"}


def test_stopped_run_keeps_none_of_its_intermediate_files(project):
    sources = [
        "Path('data/d').write_text('4'), run_task(lambda: Path('data/e').write_text('5'))",
        "[Path('data', name).read_text() and os.remove(f'data/{name}') for name in 'ade']",
    ]
    stderr = run_after_unrepeatable_cell(project, [*sources, CONSUMER], exit_code=1).process.stderr
    assert read_kept_inputs(project, stderr) == {"a": "1"}


def test_stopped_run_keeps_an_input_that_its_previous_process_rewrote(project):
    project.write_file("helpers.py", "")
    second_object = UNREPEATABLE.replace("items", "others").replace("sample", "other_sample")
    project.run([IMPORTS, UNREPEATABLE, second_object])
    sources = ["import helpers\nhelpers.value = 1", CONSUMER.replace("'ite' + 'MS'", "'oth' + 'ERS'")]
    cells = [
        IMPORTS,
        UNREPEATABLE,
        "text = Path('data/a').read_text()",
        "Path('data/a').write_text('new')",
    ]
    stderr = project.run([*cells, second_object, *sources, CONSUMER], exit_code=1).process.stderr
    assert CONTINUATION in stderr and read_kept_inputs(project, stderr) == {"a": "1"}


def test_stopped_run_names_the_changed_files_that_have_no_copy(project):
    os.truncate(project.directory / "data/b", MAX_PRECAUTIONARY_SIZE + 1)
    source = "append_row(), append_row()\nwith open('data/b', 'r+') as file:\n    file.write('3')\ndel file"
    stderr = run_after_unrepeatable_cell(project, [source, CONSUMER], exit_code=1).process.stderr
    assert "data/a had 1 bytes" in stderr and f"was not kept of {project.directory}/data/b" in stderr


def test_run_that_needs_an_unrepeatable_cell_appends_once(project, request):
    project.run(cells := [IMPORTS, SETUP, UNREPEATABLE])
    if project.run([*cells, "append_row()", CONSUMER], exit_code=None).process.returncode:
        project.run()
    request.applymarker(pytest.mark.xfail(strict=True, reason="the run after a stop repeats its appends"))
    check_tree(project, {"a": "1+"})


def test_stopped_run_keeps_a_large_input_that_it_updated(project, request):
    os.truncate(project.directory / "data/b", MAX_PRECAUTIONARY_SIZE + 1)
    source = "update_number()\nwith open('data/b', 'r+') as file:\n    file.write('3')\ndel file"
    stderr = run_after_unrepeatable_cell(project, [source, CONSUMER], exit_code=1).process.stderr
    request.applymarker(pytest.mark.xfail(strict=True, reason="each query of a database would copy it"))
    assert "b" in read_kept_inputs(project, stderr)


LARGE_SIZE = MAX_PRECAUTIONARY_SIZE + 1
LARGE_FILE_CHANGES = {
    "removed": "os.remove('data/removed')",
    "truncated": "Path('data/truncated').write_text('new')",
    "renamed": "Path('data/new').write_text('new'), os.replace('data/new', 'data/renamed')",
    "published": "run_task(lambda: Path('data/published').write_text('new'))",
    "unstaged": "run_task(lambda: Path('data/unstaged').write_text('new') and os.symlink('a', 'link'))",
}
LIST_KEPT_FILES = """import subprocess
print(subprocess.getoutput('find -L $RECELL_HOME/unfinished-runs -path "*/data/*" -type f -printf %f'))"""


@pytest.fixture
def large_inputs(project):
    """The inode numbers of sparse files, by name."""
    project.environment["RECELL_HOME"] = str(project.root / "own-home")
    paths = [project.directory / "data" / name for name in LARGE_FILE_CHANGES]
    for path in paths:
        path.write_text(path.name)
        os.truncate(path, LARGE_SIZE)
    return {path.name: path.stat().st_ino for path in paths}


@pytest.mark.parametrize("is_home_local", [True, False])
def test_stopped_run_keeps_large_inputs_without_copying_them(project, large_inputs, is_home_local):
    readers = f"heads = [open(f'data/{{name}}').read(1) for name in {list(large_inputs)}]"
    with tempfile.TemporaryDirectory(dir=project.root if is_home_local else "/dev/shm") as home:
        project.environment["RECELL_HOME"] = home
        sources = [readers, *LARGE_FILE_CHANGES.values(), CONSUMER]
        stderr = run_after_unrepeatable_cell(project, sources, exit_code=1).process.stderr
        root = re.search(r"replaced or removed is in (\S+),", stderr)[1]
        kept_paths = list(Path(f"{root}{project.directory}/data").iterdir())
        kept_files = {path.name: (path.stat().st_ino, path.stat().st_size) for path in kept_paths}
        shutil.rmtree(root)
    assert kept_files == {name: (inode, LARGE_SIZE) for name, inode in large_inputs.items()}
    check_tree(project, dict.fromkeys(large_inputs.keys() - {"removed"}, "new"))


@pytest.mark.parametrize("is_output", [False, True], ids=["no replay is possible", "the store has it"])
def test_run_keeps_no_large_file_that_going_back_cannot_need(project, large_inputs, is_output):
    cells = ["import os\nfrom pathlib import Path"]
    if is_output:
        cells += [UNREPEATABLE, f"size = Path('data/removed').write_bytes(bytes({LARGE_SIZE}))"]
    project.run(cells)
    source = "for name in ['removed', 'a']:\n    open(f'data/{name}').read(1), os.remove(f'data/{name}')"
    assert project.run([*cells, source, LIST_KEPT_FILES]).texts[-1] == "a\n"


def test_stopped_run_keeps_an_input_of_an_unstaged_task_without_the_home_directory(project):
    """The log is out of reach while the task runs, as on a worker that does not mount RECELL_HOME."""
    project.environment["RECELL_HOME"] = str(project.root / "own-home")
    source = """runs = os.environ['RECELL_HOME'] + '/unfinished-runs'
text = Path('data/a').read_text()
os.rename(runs, runs + '.hidden')
run_task(lambda: os.symlink('a', 'link') or Path('data/a').write_text('new'))
os.rename(runs + '.hidden', runs)"""
    stderr = run_after_unrepeatable_cell(project, [source, CONSUMER], exit_code=1).process.stderr
    assert "replaced or removed is in" in stderr and read_kept_inputs(project, stderr) == {"a": "1"}
    shutil.rmtree(root := Path(re.search(r"replaced or removed is in (\S+),", stderr)[1]))
    pattern = f".recell-partial-inputs-*/files{project.directory}"
    project.run([IMPORTS, SETUP, source.replace("'link'", "'other-link'")])
    assert not list(root.parent.glob(pattern))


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


LOG_SETUP = ["logging.basicConfig(filename='log', format='%(message)s')", "logging.error('setup')"]


@pytest.mark.parametrize("library_change", ["", "\nimport helpers\nhelpers.value = 1"])
def test_run_goes_back_and_writes_each_log_line_once(project, library_change):
    project.write_file("helpers.py", "")
    project.run(cells := [IMPORTS, *LOG_SETUP, UNREPEATABLE, "logging.error('restored é')"])
    result = project.run(
        [*cells, f"logging.error('new'){library_change}", f"logging.error('last')\n{CONSUMER}"]
    )
    assert CONTINUATION in result.process.stderr
    expected = "setup\nrestored é\n" * 2 + "new\nlast\n"
    assert (project.directory / "log").read_text() == expected


def test_run_stops_instead_of_removing_the_log_line_of_another_writer(project):
    def append_line():
        wait_until(lambda: path.exists() and path.read_text().endswith("line\n"))
        with path.open("a") as file:
            file.write("colleague\n")

    path = project.directory / "log"
    source = "logging.error('line')\nwhile not Path('log').read_text().endswith('colleague\\n'): pass"
    with ThreadPoolExecutor(1) as executor:
        executor.submit(append_line)
        result = run_after_unrepeatable_cell(project, [source, CONSUMER], LOG_SETUP[:1], exit_code=1)
    assert "the log log was closed or has another writer" in result.process.stderr
    assert path.read_text() == "line\ncolleague\n"


@pytest.mark.parametrize(
    ("source", "expected"),
    [("append_row()", "1+++"), ("prepend_digit()", "2221"), ("run_task(append_row)", "1+++")],
)
def test_edit_below_an_update_goes_back_before_it(project, source, expected):
    connection = "start_time = time.time()\nconnection = sqlite3.connect(':memory:')"
    for threshold in range(3):
        reader = f"print(connection.execute('select {threshold}').fetchone())"
        result = project.run([f"{IMPORTS}\nimport time", SETUP, connection, source, reader])
        assert result.texts[-1] == f"({threshold},)\n"
        assert (CONTINUATION in result.process.stderr) == bool(threshold)
    check_tree(project, {"a": expected})


@pytest.mark.parametrize(
    "sources",
    [
        ["threshold = VALUE", "append_row()"],
        ["append_row()", "threshold = VALUE"],
        ["limit = VALUE", "append_row()", "threshold = limit * 1"],
    ],
    ids=["above", "below", "indirect"],
)
def test_edit_of_a_threshold_cell_goes_back_before_an_update(project, sources):
    for threshold in range(2):
        cells = [source.replace("VALUE", str(threshold)) for source in sources]
        result = project.run([IMPORTS, SETUP, UNREPEATABLE, *cells, "print(len(list(items)) + threshold)"])
        assert result.texts[-1] == f"{8 + threshold}\n"
    check_tree(project, {"a": "1++"})


def test_new_parameter_goes_back_before_an_update(project):
    cells = [IMPORTS, SETUP, UNREPEATABLE, "threshold = 0", "append_row()", "len(list(items)) + threshold"]
    project.run(cells)
    notebook = nbformat.read(project.notebook_path, 4)
    notebook.cells[3].metadata["tags"] = ["parameters"]
    nbformat.write(notebook, project.notebook_path)
    assert CONTINUATION in project.run(None, "-p", "threshold", "1").process.stderr
    check_tree(project, {"a": "1++"})


def test_update_does_not_replay_a_cell_for_a_saved_threshold(project):
    creation = "import threading, time\nstart_time, lock = time.time(), threading.Lock()"
    cells, reader = [IMPORTS, SETUP, creation, "threshold = 0"], "print(lock.locked(), threshold)"
    project.run([*cells, reader, "threshold = 1", "append_row()", reader])
    result = project.run([*cells, "append_row()", reader])
    assert result.statuses[2:] == ["restored", "restored", "executed", "restored"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the opening cell's log lines are not undone")
def test_new_process_goes_back_over_a_cell_that_opens_a_log_and_appends(project):
    project.write_file("helpers.py", "")
    project.run(cells := [IMPORTS, "\n".join(LOG_SETUP), UNREPEATABLE])
    project.run([*cells, "import helpers\nhelpers.value = 1", CONSUMER])
    assert (project.directory / "log").read_text() == "setup\n" * 2


def test_run_stops_instead_of_updating_an_extended_attribute_twice(project):
    os.setxattr(path := project.directory / "data/a", "user.count", b"1")
    source = "os.setxattr('data/a', 'user.count', os.getxattr('data/a', 'user.count') + b'+')"
    run_after_unrepeatable_cell(project, [source, CONSUMER], exit_code=1)
    assert os.getxattr(path, "user.count") == b"1+"


def test_run_stops_instead_of_reading_standard_input_twice(project):
    result = run_after_unrepeatable_cell(project, ["import sys\nsys.stdin.read()", CONSUMER], exit_code=1)
    assert "cell 4 read standard input" in result.process.stderr


@pytest.mark.parametrize("sources", [["print(2)"], ["items = [1]", "print(len(items))"]])
def test_update_does_not_replay_a_cell_that_no_edit_needs(project, sources):
    project.run([IMPORTS, SETUP, UNREPEATABLE, "append_row()", *sources[:-1], "print(0)"])
    assert project.run([IMPORTS, SETUP, UNREPEATABLE, "append_row()", *sources]).statuses[2] == "restored"


def test_stopped_run_names_the_file_that_native_cleanup_removed(project):
    source = f"""import ctypes
os.rename('data/a', 'moved')
try:
    {CONSUMER}
    shutil.copy('moved', 'data/a')
finally:
    ctypes.CDLL(None).unlink(b'moved')"""
    result = run_after_unrepeatable_cell(project, [source], exit_code=1)
    (path,) = project.directory.glob("moved-*")
    assert path.read_text() == "1" and f"kept as {path}" in result.process.stderr


def test_stopped_run_keeps_hard_links_and_extended_attributes(project):
    root = project.directory / "data"
    os.link(root / "a", root / "d")
    os.setxattr(root / "tree", "user.origin", b"1")
    source = "Path('data/d').write_text(Path('data/a').read_text() + '+')\nos.rename('data/tree', 'data/old')"
    run_after_unrepeatable_cell(project, [source, CONSUMER], exit_code=1)
    check_tree(project, {"a": "1+", "d": "1+", "old": None, "old/c": "3"}, ["tree", "tree/c"])
    assert (root / "a").samefile(root / "d") and os.getxattr(root / "old", "user.origin") == b"1"


@pytest.mark.parametrize("is_same_cell", [False, True])
def test_stopped_run_keeps_the_row_of_a_concurrent_writer(project, is_same_cell):
    def append_row():
        wait_until(lambda: path.exists() and path.read_text())
        with path.open("a") as file:
            file.write("+")

    path = project.directory / "data/d"
    creation = "if not os.path.exists('data/d'):\n    Path('data/d').write_text('4')"
    wait = "while os.path.getsize('data/d') < 2: pass"
    sources = [f"{creation}\n{wait}"] if is_same_cell else [creation, wait]
    with ThreadPoolExecutor(1) as executor:
        executor.submit(append_row)
        run_after_unrepeatable_cell(project, [*sources, CONSUMER], exit_code=1)
    check_tree(project, {"d": "4+"})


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
