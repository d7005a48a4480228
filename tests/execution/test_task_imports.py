"""Imports and library setup in tasks, where each task differs from a call in the client's process."""

import os

import pytest

from tests.support.notebooks import Project


@pytest.fixture
def project(tmp_path, create_cluster, monkeypatch):
    (site_directory := tmp_path / "project/site-packages").mkdir(parents=True)
    monkeypatch.setenv("PYTHONPATH", str(site_directory), prepend=os.pathsep)
    monkeypatch.setenv("RECELL_CLUSTER", str(create_cluster(stores=1, workers=1).cluster_file))
    return Project(tmp_path, "project")


def test_result_of_a_late_import_has_the_class_of_the_client(project):
    project.write_file(
        "core.py",
        "import os\nDEBUG = os.environ.get('MODEL_DEBUG')\nclass Result:\n  def get_mode(self): return DEBUG",
    )
    cells = [
        "import os, recell",
        "@recell.task\n"
        "def get_result(variables):\n"
        "  os.environ.update(variables)\n"
        "  import core\n"
        "  return core.Result()",
        "result, other = get_result.map([{'UNIT': 'K'}, {'MODEL_DEBUG': 'on'}]).result()",
        "import core\nprint(isinstance(result, core.Result) and other.get_mode() == 'on')",
    ]
    assert project.run(cells).texts[-1] == "True\n"
    assert project.run([*cells[:-1], cells[-1] + "\npass"]).texts[-1] == "True\n"


def test_flag_of_an_unsent_object_is_withheld(project):
    project.write_file(
        "site-packages/units.py",
        "offsets, _session, _is_ready = [], None, False\n"
        "class Session: size = 1\n"
        "def enable_offsets():\n"
        "    global _is_ready, _session\n"
        "    if not _is_ready:\n"
        "        _is_ready, _session = True, Session()\n"
        "        offsets.append(10)\n"
        "    return sum(offsets) * _session.size\n",
    )
    cells = [
        "import recell, units\nunits.enable_offsets()",
        "assert recell.task(lambda: units.offsets).submit().result() == [10]",
        "try: message = recell.task(lambda: units.enable_offsets()).submit().result()\n"
        "except Exception as error: message = str(error)\n"
        "print('has items twice' in message)",
    ]
    assert project.run(cells).texts[-1] == "True\n"


def test_task_pickles_wrapped_functions_of_standard_library(project):
    cells = [
        "import os, pathlib, pickle, numpy, recell",
        "@recell.task\n"
        "def count_functions():\n"
        "  functions = [os.path.exists, os.path.isfile, os.path.islink, pathlib.Path.exists]\n"
        "  return numpy.sum([pickle.loads(pickle.dumps(item)) is item for item in functions])",
        "print(count_functions.submit().result())",
    ]
    assert project.run(cells).texts[-1] == "4\n"


LOADER = "import os\ndef set_scale(): os.environ.setdefault('SCALE', '2')"


def define_loading_task(expression, statement="import helpers"):
    return (
        "import os, loader, recell\n@recell.task\ndef compute_value(argument):\n"
        f"  loader.set_scale()\n  {statement}\n  return {expression}"
    )


def test_library_variable_does_not_repeat_an_import_that_ignores_it(project):
    project.write_file("site-packages/loader.py", LOADER)
    task = define_loading_task("get_value(), os.urandom(8)", "from helpers import get_value")
    cells, texts = [task, "print(compute_value.map(range(3)).result())"], []
    for threshold in (1, 2):
        source = (
            f"print('imported')\ndef get_value(): return 5\ndef is_hot(value): return value > {threshold}"
        )
        project.write_file("helpers.py", source)
        texts.append(project.run(cells).texts[-1])
    assert texts[0].count("imported") == 1 and texts[0] == texts[1]


def test_import_that_loads_the_same_variable_is_not_repeated(project):
    project.write_file("site-packages/loader.py", LOADER)
    project.write_file("config.py", "")
    project.write_file(
        "helpers.py", "import config, loader, os\nloader.set_scale()\nSCALE = os.getenv('SCALE')"
    )
    cells = ["import config", define_loading_task("helpers.SCALE"), "print(compute_value.submit(0).result())"]
    assert project.run(cells).texts[-1] == "2\n"


OUTDATED_IMPORT = "changed the environment variable SCALE and then imported helpers"


@pytest.mark.parametrize(
    ("source", "earlier_statement"),
    [
        ("SCALE = os.getenv('SCALE')", "pass"),
        ("SCALE = dict(os.environ).get('SCALE')", "pass"),
        ("SCALE = subprocess.getoutput('echo $SCALE')", "pass"),
        ("from settings import SCALE", "pass"),
        ("from settings import SCALE", "import settings"),
        ("SCALE = os.getenv('SCALE')", "import helpers"),
        ("SCALE = os.getenv('SCALE')", "from model import SIZE"),
    ],
)
def test_task_fails_if_the_client_imported_its_module_with_another_variable(
    project, source, earlier_statement
):
    project.write_file("site-packages/loader.py", LOADER)
    project.write_file("settings.py", "import os\nSCALE = os.getenv('SCALE')")
    project.write_file("helpers.py", f"import os, subprocess\n{source}")
    project.write_file("model.py", "import helpers\nSIZE = 1")
    cells = [
        f"import recell\ndef load():\n  {earlier_statement}\nrecell.task(load).submit().result()",
        define_loading_task("helpers.SCALE"),
        "print(compute_value.submit(0).result())",
    ]
    assert OUTDATED_IMPORT in project.run(cells, exit_code=1).process.stderr
    assert project.run(["import loader\nloader.set_scale()", *cells]).texts[-1] == "2\n"


def test_saved_result_is_not_reused_once_its_module_reads_the_changed_variable(project):
    project.write_file("site-packages/loader.py", LOADER)
    cells = [
        define_loading_task("SCALE", "from helpers import SCALE"),
        "print(compute_value.submit(0).result())",
    ]
    project.write_file("helpers.py", "import os\nSCALE = '1'")
    assert project.run(cells).texts[-1] == "1\n"
    project.write_file("helpers.py", "import os\nSCALE = os.getenv('SCALE', '1')")
    assert OUTDATED_IMPORT in project.run(cells, exit_code=1).process.stderr


def test_task_fails_if_it_removes_the_variable_that_its_module_sets(project):
    project.write_file("site-packages/loader.py", LOADER)
    project.write_file("helpers.py", "import loader\nloader.set_scale()")
    task = "def get_scale(is_removed):\n  is_removed and os.environ.pop('SCALE')\n  import helpers\n"
    cells = ["import os, recell", task + "  return os.getenv('SCALE')"]
    assert project.run([*cells, "print(recell.task(get_scale).submit(False).result())"]).texts[-1] == "2\n"
    result = project.run([*cells, "recell.task(get_scale).submit(True).result()"], exit_code=1)
    assert OUTDATED_IMPORT in result.process.stderr


def test_relative_import_gets_the_variable_that_its_task_set(project):
    project.write_file("model/__init__.py", "")
    project.write_file("model/settings.py", "import os\nSCALE = os.environ.get('SCALE')")
    source = "import os\ndef get_scale():\n  os.environ['SCALE'] = '2'\n  from .settings import SCALE\n"
    project.write_file("model/steps.py", source + "  return SCALE")
    cells = ["import recell, model.steps", "print(recell.task(model.steps.get_scale).submit().result())"]
    assert project.run(cells).texts[-1] == "2\n"


@pytest.mark.parametrize("statement", ["units.levels = set({})", "units.levels.update({})"])
def test_task_gets_the_order_of_a_set_in_a_library(project, statement):
    project.write_file("site-packages/units.py", "levels = set()\ndef list_levels(): return list(levels)")
    for items in ([8, 0], [0, 8], list("temperature_of_day")):
        call = "print(recell.task(lambda: units.list_levels()).submit().result() == list(units.levels))"
        assert project.run(["import recell, units", statement.format(items), call]).texts[-1] == "True\n"


def test_set_in_a_library_reruns_only_the_tasks_of_a_script_that_iterate_it(project, monkeypatch):
    project.write_file("site-packages/units.py", "names = set()")
    path = project.write_file(
        "script.py",
        "import recell, units\nunits.names = set('temperature')\n"
        "assert recell.task(lambda: list(units.names)).submit().result() == list(units.names)\n"
        "assert recell.task(lambda: COUNT('') and 't' in units.names).submit().result()",
    )
    for hash_seed, task_count in [("1", 1), ("2", 0)]:
        monkeypatch.setenv("PYTHONHASHSEED", hash_seed)
        project.run_python(path)
        assert project.take_counts()[1].total() == task_count


ENUM_CLASS = "@enum.unique\nclass Unit(enum.IntEnum):\n  KELVIN = 1\n"


@pytest.mark.parametrize(
    "definition",
    [
        pytest.param("Unit = enum.Enum('Unit', 'KELVIN')", id="call"),
        pytest.param(ENUM_CLASS + "  def get_label(self): return self.name", id="class"),
        pytest.param(ENUM_CLASS + "  def is_absolute(self): return self is Unit.KELVIN", id="own name"),
        pytest.param(ENUM_CLASS + "  def get_offset(self): return OFFSETS[self]", id="global"),
        pytest.param(
            ENUM_CLASS + "  @property\n  def scale(self): return SCALE\n"
            "  def __str__(self): return super().__str__()",
            id="global that differs in the task",
        ),
        pytest.param(
            "class Base(enum.Enum):\n  def get_label(self): return 'K'\nclass Unit(Base):\n  KELVIN = 1",
            id="local base class",
        ),
        pytest.param("class Unit(enum.Enum):\n  KELVIN = [1]", id="mutable value"),
        pytest.param(
            "UNITS = []\n" + ENUM_CLASS + "  def __init__(self, value): UNITS.append(self)\n"
            "assert UNITS[0] is Unit.KELVIN",
            id="constructor",
        ),
        pytest.param(
            "import functools\n"
            + ENUM_CLASS
            + "  @functools.cached_property\n  def scale(self): return SCALE",
            id="cached method",
        ),
        pytest.param(
            "class Base(enum.Enum):\n  def get_scale(self): return SCALE\nclass Unit(Base):\n  KELVIN = 1",
            id="local base class that reads a global",
        ),
    ],
)
def test_enum_of_a_late_import_is_that_of_the_client(project, definition):
    source = f"import enum, os\nSCALE = os.getenv('SCALE')\n{definition}\nOFFSETS = {{Unit.KELVIN: 273}}"
    project.write_file("units.py", source)
    cells = [
        "import os, recell",
        "def get_unit(index):\n  os.environ['SCALE'] = '2'\n  import units\n  return units.Unit.KELVIN",
        "unit = recell.task(get_unit).submit(0).result()",
        "other = recell.task(get_unit).submit(1).result()",
    ]
    source = "import units\nprint(unit is other is units.Unit.KELVIN, units.OFFSETS[unit])"
    for prefix in ("", "pass\n", "unit.name\n"):
        assert project.run([*cells, prefix + source]).texts[-1] == "True 273\n"
    assert project.run([*cells, *source.splitlines()]).texts[-1] == "True 273\n"


def test_edited_task_cell_runs_after_a_library_stored_its_process_id(project):
    source = "import os\nclass Session: pass\nsession = None\ndef connect():\n  global session\n"
    source += "  if not session:\n    session = Session()\n    session.id = os.getpid()\n  return 2"
    project.write_file("site-packages/archive.py", source)
    for threshold, expected in [(1, "True\n"), (2, "False\n")]:
        call = f"print(recell.task(lambda: archive.connect()).submit().result() > {threshold})"
        assert project.run(["import archive, recell", "archive.connect()", call]).texts[-1] == expected
