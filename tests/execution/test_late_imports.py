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
