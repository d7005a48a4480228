"""A restored cell's imports find the modules that its execution found, and their readers depend on them."""

import pytest

from tests.support.notebooks import Project

MODULE_SOURCE = """from pathlib import Path
UNITS = 'K'
FACTOR = int(Path('factor.txt').read_text())
def scale_value(value): return value * FACTOR"""


@pytest.mark.parametrize(
    ("directory", "first_source", "second_source"),
    [
        (".", "import helpers", "os.chdir('data')"),
        (".", "import helpers", "sys.path.insert(0, 'data')"),
        (".", "import helpers\nos.chdir('data')", "pass"),
        (".", "import helpers\nos.chdir('empty')", "pass"),
        ("src", "os.chdir('src')\nimport helpers", "os.chdir('../data')"),
        ("lib", "sys.path.insert(0, 'lib')\nimport helpers", "os.chdir('data')"),
    ],
)
def test_import_uses_the_paths_of_its_cell(cluster, tmp_path, directory, first_source, second_source):
    project = Project(tmp_path)
    project.write_file(f"{directory}/helpers.py", MODULE_SOURCE)
    project.write_file("src/factor.txt" if directory == "src" else "factor.txt", "2")
    project.write_file("data/helpers.py", MODULE_SOURCE + " * 100")
    project.write_file("data/factor.txt", "2")
    (project.directory / "empty").mkdir()
    cells = [f"import os, sys\n{first_source}", second_source, "helpers.UNITS = 'degC'"]
    project.run([*cells, "print(helpers.scale_value(1), helpers.UNITS)"])
    result = project.run([*cells, "print(helpers.scale_value(2), helpers.UNITS)"], "--from-cell", "4")
    assert (result.texts[-1], result.executed) == ("4 degC\n", [4])
    assert project.run([*cells, "print(helpers.scale_value(3), helpers.UNITS)"]).texts[-1] == "6 degC\n"


@pytest.mark.parametrize(
    ("statement", "expression"),
    [
        ("from sys import modules", "modules['settings'].THRESHOLD"),
        ("import sys\ntables = [sys.modules]", "tables[0]['settings'].THRESHOLD"),
        ("import pydoc", "pydoc.locate('settings.THRESHOLD')"),
    ],
)
def test_indirect_lookup_depends_on_the_module(cluster, tmp_path, statement, expression):
    project = Project(tmp_path)
    for threshold in (30, 32.5):
        project.write_file("settings.py", f"THRESHOLD = {threshold}")
        result = project.run([statement, "import settings", f"print({expression})"])
        assert result.texts[-1] == f"{threshold}\n"


@pytest.mark.parametrize(
    ("module_statement", "source", "expected"),
    [
        ("os.chdir('data')", "import settings", "data data"),
        ("", "import settings\nos.chdir('data')", "project data"),
        ("", "os.chdir('data')\nimport settings", "data data"),
    ],
    ids=["inside", "after", "before"],
)
def test_import_is_repeated_in_the_directory_where_it_began(
    cluster, tmp_path, module_statement, source, expected
):
    project = Project(tmp_path)
    project.write_file("data/level.txt", "1")
    project.write_file("data/data/level.txt", "900")
    project.write_file("lib/settings.py", f"import os\n{module_statement}\nROOT = os.getcwd()")
    cells = ["import os, sys\nsys.path.insert(0, os.path.abspath('lib'))", source]
    for threshold in (1, 2):
        names = "map(os.path.basename, [settings.ROOT, os.getcwd()])"
        result = project.run([*cells, f"print(*{names}, open('level.txt').read(), {threshold})"])
        assert result.texts[-1] == f"{expected} 1 {threshold}\n"
    assert result.executed == [3]


@pytest.mark.parametrize(
    ("statement", "index"),
    [
        ("sys.path.append('lib')", -1),
        ("sys.path.insert(0, 'lib')", 0),
        ("sys.path.insert(1, 'lib')", 1),
    ],
)
def test_repeated_import_adds_its_path_once(cluster, tmp_path, statement, index):
    project = Project(tmp_path)
    project.write_file("settings.py", f"import sys\n{statement}\nSCALE = 1")
    for threshold in (1, 2):
        cell = f"print(settings.SCALE * {threshold}, sys.path.count('lib'), sys.path[{index}])"
        assert project.run(["import settings, sys", cell]).texts[-1] == f"{threshold} 1 lib\n"
