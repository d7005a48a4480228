"""Replays and the repeated imports of local modules change no real file, and mix no two executions."""

import pytest

from tests.notebook.test_jupyter_kernel import open_kernel, run_cells
from tests.support.notebooks import Project

IMPORTS = "import logging, os, recell, shutil, sqlite3, tempfile\nfrom pathlib import Path"
CLEAR_OUTPUT = "shutil.rmtree('output', ignore_errors=True)\nos.makedirs('output')"
WRITE_SUMMARY = "Path('output/summary.txt').write_text('14.2');"
GENERATOR = "items = (item for item in [1])"


@pytest.fixture
def project(cluster, tmp_path):
    project = Project(tmp_path)
    (project.directory / "output").mkdir()
    return project


def edit_last_cell(cells):
    return [*cells[:-1], f"pass\n{cells[-1]}"]


@pytest.mark.parametrize(
    "statement",
    [
        "os.symlink('../grid.nc', 'output/grid.nc')",
        "recell.task(lambda: COUNT('task') and Path('output/1990.txt').write_text('1')).submit().result();",
    ],
)
def test_replay_that_clears_a_directory_keeps_later_outputs(project, statement):
    project.write_file("grid.nc", "")
    listing = "print(list(items), sorted(os.listdir('output')))"
    cells = [IMPORTS, f"{GENERATOR}\n{CLEAR_OUTPUT}\n{statement}", WRITE_SUMMARY, listing]
    expected = project.run(cells).texts
    assert "summary.txt" in expected[-1]
    assert project.run(edit_last_cell(cells)).texts == expected


def test_replayed_connection_is_not_attached_to_a_discarded_copy(project):
    project.write_file("template.db", "")
    cells = [
        IMPORTS,
        "shutil.copy('template.db', 'work.db')\nreader = sqlite3.connect('file:work.db?mode=ro', uri=True)",
        "sqlite3.connect('work.db').execute('create table t (x)').connection.close()",
        "print(reader.execute('select name from sqlite_master').fetchall())",
    ]
    project.run(cells)
    assert project.run(edit_last_cell(cells)).texts[-1] == "[('t',)]\n"


def test_replay_whose_temporary_name_is_taken_gives_way_to_an_execution(project):
    creation = "scratch = tempfile.TemporaryDirectory(dir='output')\nPath(scratch.name, 'a').write_text('1');"
    cells = [IMPORTS, creation, "print(len(list(Path(scratch.name).glob('*')))); scratch.cleanup()"]
    project.run(cells)
    assert project.run(edit_last_cell(cells)).texts[-1] == "1\n"


@pytest.mark.parametrize("body", [CLEAR_OUTPUT, "Path('output/summary.txt').write_text('header')"])
def test_repeated_import_keeps_later_outputs(project, body):
    project.write_file("workspace.py", f"{IMPORTS}\n{body}")
    cells = [f"{IMPORTS}\nimport workspace", WRITE_SUMMARY, "print(Path('output/summary.txt').read_text())"]
    project.run(cells)
    assert project.run(edit_last_cell(cells)).texts[-1] == "14.2\n"


@pytest.mark.parametrize("prefix", ["''", "os.getcwd()"])
@pytest.mark.parametrize("interface", ["run", "kernel"])
def test_module_with_other_data_is_not_mixed_with_restored_cells(project, prefix, interface):
    project.write_file("config.py", f"import os\nLABEL = {prefix} + '/' + os.urandom(8).hex()")
    cells = ["import config", "label = config.LABEL[-16:]", "print(config.LABEL.endswith(label))"]
    project.run(cells)
    for _ in range(2):
        cells = edit_last_cell(cells)
        if interface == "run":
            assert project.run(cells).texts[-1] == "True\n"
        else:
            with open_kernel(project) as kernel:
                assert run_cells(kernel, project, cells)[-1].text == "True\n"


@pytest.mark.parametrize("expression", ["list({})", "(item for item in list({}))"])
def test_module_does_not_read_the_version_that_a_later_cell_wrote(project, expression):
    project.write_file("config.py", "LINES = " + expression.format("open('threshold.txt')"))
    write = "Path('threshold.txt').write_text('{}');".format
    cells = [IMPORTS, write(30), "import config", write(35), "print(*config.LINES)"]
    project.run(cells)
    assert project.run(edit_last_cell(cells)).texts[-1] == "30\n"


def test_repeated_import_draws_from_the_generator_of_its_cell(project):
    project.write_file("config.py", "import random\nWEIGHT = random.random()")
    cells = ["import random\nrandom.seed(0)", "import config", "print(config.WEIGHT, random.random())"]
    project.run(cells)
    project.check(edit_last_cell(cells), executed=[3])


def test_deterministic_modules_stay_restored_in_a_colleagues_copy(project):
    project.write_file("config.py", "import os\nDATA = os.path.dirname(__file__) + '/data'\nNAMES = []")
    project.write_file("plugin.py", "import config\nconfig.NAMES.append('plugin')")
    cells = ["import config, plugin", "count = len(config.NAMES)", "print(count, config.NAMES)"]
    project.run(cells)
    project.check(edit_last_cell(cells), executed=[3])
    project.copy_for_colleague().check([*cells[:2], "print(config.NAMES)"], executed=[3])


@pytest.mark.parametrize(
    "statement",
    [
        "os.utime('marker', (1, 1))",
        "Path('marker').touch()",
        "os.utime(descriptor := os.open('marker', os.O_RDONLY))\nos.close(descriptor)\ndel descriptor",
        "os.chmod('marker', 0o755)",
        "os.chmod(descriptor := os.open('marker', os.O_RDONLY), 0o755)\nos.close(descriptor)\ndel descriptor",
    ],
)
def test_replay_keeps_the_times_and_mode_of_a_real_entry(project, statement):
    (path := project.directory / "marker").mkdir()
    path.chmod(0o755)
    change = "os.chmod('marker', 0o700)\nos.utime('marker', (1000, 1000))"
    cells = [IMPORTS, f"{GENERATOR}\n{statement}", change, "print(list(items))"]
    project.run(cells)
    path.chmod(0o755)
    result = project.run(edit_last_cell(cells))
    assert result.replayed == [2], result.get_reason(2)
    assert (path.stat().st_mtime, path.stat().st_mode & 0o777) == (1000, 0o700)


@pytest.mark.parametrize(
    "sources",
    [
        ["report = open('output/a', 'w')", "report.write('1')", "report.write('2')\nreport.close()"],
        [CLEAR_OUTPUT, "with open('output/a', 'a') as file:\n    file.write('12')\ndel file"],
        [
            "Path('output/a').write_text('1')",
            "recell.task(lambda: open('output/a', 'a').write('2')).submit().result()",
        ],
        [
            "handler = logging.FileHandler('output/a', 'w')\nhandler.terminator = ''\n"
            "logging.getLogger('a').addHandler(handler)",
            "logging.getLogger('a').error('12')",
        ],
    ],
    ids=["handle", "append", "task", "log"],
)
def test_run_that_goes_back_keeps_the_updates_of_earlier_cells(project, sources):
    cells = [
        IMPORTS,
        *sources,
        "Path('names').write_text('a b')",
        "names = (name for name in Path('names').read_text().split())",
        "Path('names').write_text('c d')",
    ]
    project.run([*cells, "pass"])
    result = project.run([*cells, "print(*names)"])
    assert result.texts[-1] == "a b\n" and "cannot be replayed" in result.get_reason(len(cells) - 1)
    assert (project.directory / "output/a").read_text() == "12"


@pytest.mark.parametrize(
    "change",
    [
        "Path('depths').write_text(Path('depths').read_text() + '0')",
        "recell.task(lambda: COUNT('task') and Path('depths').write_text('30')).submit().result()",
        "os.rename('depths', 'output/depths')",
    ],
)
@pytest.mark.parametrize("separator", ["cell", "line"])
def test_replay_never_reads_an_input_that_the_run_has_replaced(project, change, separator):
    path = project.write_file("depths", "3")
    cells = [IMPORTS, "values = (item for item in Path('depths').read_text().split())"]
    project.run(cells)
    cells += [change, "print(*values)"] if separator == "cell" else [f"{change}\nprint(*values)"]
    if separator == "cell":
        assert "depths has changed since cell 2 used it" in project.run(cells, exit_code=1).process.stderr
        path.write_text("3")
    result = project.run(cells)
    assert result.texts[-1] == "3\n"
    assert not path.exists() or path.read_text() == "30"
