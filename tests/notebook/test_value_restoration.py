"""Values that a new kernel loads behave as the originals did."""

import pytest
import xarray as xr

from tests.support.notebooks import Project

pytestmark = pytest.mark.usefixtures("cluster")


def check_restored_use(project, cells, use):
    """Run `cells`, then execute only `use` in a new kernel and compare it with a fresh run."""
    project.run(cells)
    return project.check([*cells, use], executed=[len(cells) + 1])


def test_closed_file_is_not_reopened(tmp_path):
    cells = ["with open('notes.txt', 'w') as file:\n    file.write('kept')"]
    result = check_restored_use(Project(tmp_path), cells, "print(file.closed, open(file.name).read())")
    assert result.texts[-1] == "True kept\n"


def test_unloadable_value_is_rebuilt(tmp_path):
    project = Project(tmp_path)
    cells = [
        "class Model:\n    k = 1\n    def __setstate__(self, state): 1 / 0\nm = Model(); m.k = 2",
        "y = 1",
    ]
    project.run(cells)
    project.check([*cells, "print(y)"], executed=[3])
    assert sorted(project.check([*cells, "print(m.k)"]).executed)[-1] == 3


def test_function_uses_the_live_namespace(tmp_path):
    cells = ["k = 1\ndef increment():\n    global k\n    k += 1"]
    check_restored_use(Project(tmp_path), cells, "k = 10\nincrement()\nprint(k)")


def test_instances_and_task_results_keep_their_class(tmp_path):
    cells = [
        "import dataclasses, enum, recell\nclass Season(enum.Enum):\n    WINTER = 1",
        "@dataclasses.dataclass\nclass Event:\n    season: Season\n    days: int = 3",
        "local = Event(Season.WINTER)",
        "@recell.task\ndef extend(event):\n    COUNT('task')\n    assert type(event) is Event\n"
        "    return dataclasses.replace(event, days=4)\nref = extend.submit(local)",
        "fetched = ref.result()",
    ]
    use = (
        "for event in (ref.result(), fetched, local):\n"
        "    print(type(event) is Event, event.season is Season.WINTER, dataclasses.asdict(event))\n"
        "print(dataclasses.fields(Event)[0].default is dataclasses.MISSING)"
    )
    project = Project(tmp_path)
    project.run(cells[:-1])
    check_restored_use(project, cells, use)


def test_submodule_is_imported_in_kernel_and_worker(tmp_path):
    cells = [
        "import recell, xml.dom.minidom",
        "@recell.task\ndef parse(): COUNT('task'); return xml.dom.minidom.parseString('<a/>').toxml()",
    ]
    check_restored_use(Project(tmp_path), cells, "print(parse.submit().result(), parse())")


def test_array_subclass_flags_and_generator_survive(tmp_path):
    cells = [
        "import numpy as np\nclass Field(np.ndarray): pass",
        "field = np.arange(3).view(Field); field.unit = 'K'",
        "frozen, writable = np.arange(3), np.arange(3); frozen.flags.writeable = False",
        "rng = np.random.default_rng(1); first = rng.spawn(2)",
    ]
    use = "print(field.unit, frozen.flags.writeable, writable.flags.writeable, rng.spawn(1)[0].random())"
    check_restored_use(Project(tmp_path), cells, use)


def test_lazy_netcdf_variable_reopens_in_another_directory(tmp_path):
    project = Project(tmp_path)
    xr.Dataset({"t": ("x", [1.0, 2.0])}).to_netcdf(project.directory / "a.nc")
    cells = ["import xarray as xr\nvariable = xr.open_dataset('a.nc').t"]
    project.run(cells)
    colleague = project.copy_for_colleague()
    (project.directory / "a.nc").unlink()
    colleague.check([*cells, "print(variable.values)"], executed=[2])


def test_bytecode_of_another_python_is_refused_and_its_cell_reruns(tmp_path):
    project = Project(tmp_path)
    project.run(["def scale(x): return 2 * x\nfactor = 3", "print(scale(factor))"])
    # The interpreter reports another minor version while recell's modules read it.
    startup = """
import collections, importlib, sys, msgspec
importlib.import_module("recell.formats.digest")  # An import statement would also load `environment`.
actual = sys.version_info
other = collections.namedtuple("Version", "major minor")(3, actual.minor + 1)
sys.version_info = other
import recell.fingerprint.environment
sys.version_info = actual
import recell.notebook.cell_source as cell_source
cell_source.sys = collections.namedtuple("System", "version_info")(other)
"""
    project.environment["PYTHONPATH"] = str(project.write_file("../startup/sitecustomize.py", startup).parent)
    source = f"import recell; saved = recell.load_checkpoint({project.name!r}); print(saved['factor'])"
    process = project.run_python("-c", source + "; saved['scale']", exit_code=1)
    assert process.stdout == "3\n"
    assert "bytecode in Python" in process.stderr
    result = project.run()
    assert (result.executed, result.texts[1]) == ([1, 2], "6\n")
    assert result.get_reason(1) == "recell or Python version changed"


def test_variable_above_the_message_limit_is_chunked(tmp_path):
    cells = ["import numpy as np\nvalues = np.arange(20_000_000)"]
    check_restored_use(Project(tmp_path), cells, "print(values.sum())")


def test_stored_bytes_are_restored_not_recomputed(tmp_path):
    project = Project(tmp_path)
    cell = "import os, recell\n@recell.task\ndef draw(): COUNT('task'); return os.urandom(8).hex()"
    first = project.run([cell, "print(draw.submit().result())"])
    second = project.copy_for_colleague().run([cell, "value = draw.submit().result()\nprint(value)"])
    assert (second.texts, second.counts["task"]) == (first.texts, 0)
