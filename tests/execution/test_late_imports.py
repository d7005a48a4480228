"""A local module that a task imports sees the environment variable that the task has set."""

import pytest

from tests.support.notebooks import Project

SETTINGS = "import os\nPREFIX = 'MODEL_'\nSCENARIO = os.getenv(PREFIX + 'SCENARIO', 'default')"
FILES = {
    "src/settings.py": SETTINGS,
    "src/model/__init__.py": "",
    "src/model/options/settings.py": SETTINGS,
    "src/model/driver.py": "from .options import settings",
    "src/simulation.py": "import settings",
}
SCRIPT = """
import os, sys, recell
sys.path.append("src")
def set_scenario(name):
    os.environ["MODEL_SCENARIO"] = name
def get_scenario(name):
    set_scenario(name)
    %s
    return COUNT("") and settings.SCENARIO
print(recell.task(get_scenario).map("abc").result())
"""


@pytest.mark.parametrize("prefix", ["", "from model.options ", "from model.driver ", "from simulation "])
def test_local_module_reads_the_variable_that_a_helper_set(cluster, tmp_path, prefix):
    project = Project(tmp_path)
    for path, source in FILES.items():
        project.write_file(path, source)
    path = project.write_file("script.py", SCRIPT % f"{prefix}import settings")
    assert project.run_python(path).stdout == "['a', 'b', 'c']\n"


@pytest.mark.parametrize(
    ("statement", "is_replaced"),
    [
        ("pathlib.Path('parameters.py').write_text('THRESHOLD = 32')", True),
        ("pathlib.Path('parameters.py').write_text('THRESHOLD = 30')", False),
        ("sys.path.insert(0, 'variant')", True),
        ("sys.path.append('variant')", False),
        ("sys.path.insert(0, '.')", False),
    ],
)
def test_task_imports_the_module_that_it_replaced(cluster, tmp_path, statement, is_replaced):
    project = Project(tmp_path)
    project.write_file("parameters.py", "THRESHOLD = 30")
    project.write_file("variant/parameters.py", "THRESHOLD = 32")
    source = f"""import os, pathlib, sys, recell
sys.path.insert(0, os.getcwd())
def get_threshold():
    {statement}
    from parameters import THRESHOLD
    return THRESHOLD
print(recell.task(get_threshold).submit().result())"""
    path = project.write_file("script.py", source)
    assert project.run_python(path).stdout == ("32\n" if is_replaced else "30\n")
    if is_replaced and "variant" in statement:
        project.write_file("variant/parameters.py", "THRESHOLD = 33")
        assert project.run_python(path).stdout == "33\n"
