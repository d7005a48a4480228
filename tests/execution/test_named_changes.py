"""A change that user code makes by name in a library reaches tasks or is an error. A cache does neither."""

import os

import pytest

from tests.support.notebooks import Project

LIBRARY = """
import numpy, time
class Unit:
    def __init__(self, size): self.size = size
class Registry:
    def __init__(self): self._sizes = {}
    def add_size(self, name, size): self._sizes[name] = size
    def get_size(self, name): return self._sizes.get(name)
unit, registry, converters, handlers, weights = Unit(1), Registry(), {}, [], numpy.zeros(2)
size, _level, _offsets, _cache, _session, cache = 1, 0, {}, {}, None, {}
def register_offset(name, value): _offsets[name] = value
def get_offset(name): return _offsets.get(name)
def get_level(): return _level
def connect():
    global _session
    _session = Unit(time.time())
def convert(value):
    cache[value] = Unit(time.time())
    return _cache.setdefault(value, 2 * value)
"""
CHANGES = {
    "units.register_offset('kelvin', VALUE)": "units.get_offset('kelvin')",
    "units.registry.add_size('km', VALUE)": "units.registry.get_size('km')",
    "units.unit.size = VALUE": "units.unit.size",
    "units._level = VALUE": "units.get_level()",
    "units.converters[float] = units.Unit(VALUE)": "units.converters[float].size",
    "units.handlers.append(units.Unit(VALUE))": "units.handlers[0].size",
    "units.size = units.Unit(VALUE)": "units.size.size",
    "string.printable = VALUE": "string.printable",
    "string.capwords = lambda text: VALUE": "string.capwords('')",
    "units.converters[int] = lambda: VALUE": "units.converters[int]()",
}


@pytest.fixture
def project(tmp_path, create_cluster, monkeypatch):
    project = Project(tmp_path)
    directory = project.write_file("site-packages/units.py", LIBRARY).parent
    monkeypatch.setenv("PYTHONPATH", str(directory), prepend=os.pathsep)
    monkeypatch.setenv("RECELL_CLUSTER", str(create_cluster(stores=1, workers=1).cluster_file))
    return project


def build_call(expressions):
    return f"print(recell.task(lambda: COUNT('task') and [{', '.join(expressions)}]).submit().result())"


def test_task_depends_on_the_named_changes_of_a_notebook_but_not_on_caches(project):
    for value, cached_value, task_count in [(2, 5, 1), (3, 5, 1), (3, 6, 0)]:
        cells = [
            "import functools, recell, string, units",
            "\n".join(CHANGES).replace("VALUE", str(value)),
            f"functools.cache, units.cache.clear(), units.connect(), units.convert({cached_value})",
            build_call(CHANGES.values()),
        ]
        result = project.run(cells)
        assert (result.texts[-1], result.counts["task"]) == (f"{[value] * len(CHANGES)}\n", task_count)


def test_task_gets_the_named_changes_of_a_script(project):
    lines = ["import recell, string, units", "VALUE = 2", *CHANGES, build_call(CHANGES.values())]
    path = project.write_file("script.py", "\n".join(lines))
    assert project.run_python(path).stdout == f"{[2] * len(CHANGES)}\n"


def test_task_gets_the_assignments_that_precede_the_import_of_recell(project):
    changes = {
        statement: text
        for statement, text in CHANGES.items()
        if statement.split()[0].replace(".", "").isidentifier()
    }
    lines = ["import string, units", "VALUE = 2", *changes, "import recell", build_call(changes.values())]
    assert project.run_python(project.write_file("script.py", "\n".join(lines))).stdout == "[2, 2, 2, 2, 2]\n"


@pytest.mark.parametrize(
    ("statement", "name"),
    [
        ("units.unit = (item for item in ())", "unit"),
        ("units.weights[0] = 1", "weights"),
        ("units.converters[object()] = 1", "converters"),
    ],
)
def test_named_change_that_cannot_be_sent_fails_unless_the_task_repeats_it(project, statement, name):
    cells = ["import recell, units", statement]
    result = project.run([*cells, build_call(["units.size"])], exit_code=1)
    assert f"changed {name} in units" in result.process.stderr and not result.counts
    task = f"def get_size():\n  {statement}\n  return units.size\nrecell.task(get_size).submit().result()"
    assert project.run([*cells, task]).texts[-1] == "1\n"


def test_dask_function_runs_in_the_kernel_if_a_named_change_cannot_be_sent(project):
    cells = [
        "import dask, units\nunits.unit = (item for item in ())",
        "print(dask.delayed(lambda: type(units.unit).__name__)().compute())",
    ]
    assert project.run(cells).texts[-1] == "generator\n"


def test_function_of_a_dask_client_gets_the_named_changes(project):
    cells = [
        "import dask, distributed, units\nclient = distributed.Client()",
        "units.register_offset('kelvin', VALUE)",
        "print(dask.delayed(lambda: units.get_offset('kelvin'))().compute())",
    ]
    for value in ("2", "3"):
        assert project.run([source.replace("VALUE", value) for source in cells]).texts[-1] == f"{value}\n"


def test_task_gets_the_data_directory_of_cartopy(project):
    pytest.importorskip("cartopy")
    target = "cartopy.config['pre_existing_data_dir']"
    cells = [
        f"import cartopy, recell\n{target} = 'maps'",
        "import cartopy.io.shapereader",
        build_call([target]),
    ]
    assert project.run(cells).texts[-1] == "['maps']\n"
    result = project.copy_for_colleague().run([*cells[:2], f"{cells[2]}\npass"])
    assert (result.texts[-1], result.executed, result.counts) == ("['maps']\n", [3], {})


@pytest.mark.parametrize(
    ("module_name", "target", "value"),
    [
        ("tempfile", "tempfile.tempdir", "'.'"),
        ("astropy.utils.iers", "astropy.utils.iers.conf.auto_download", "False"),
    ],
)
def test_task_gets_an_assignment_to_a_listed_cache(project, module_name, target, value):
    pytest.importorskip(module_name)
    cells = [f"import recell, {module_name}\n{target} = {value}", build_call([target])]
    assert project.run(cells).texts[-1] == f"[{value}]\n"
    edited = project.run([cells[0], f"pass\n{cells[1]}"])
    assert (edited.texts[-1], edited.counts) == (f"[{value}]\n", {})
    assert project.run([f"import recell, {module_name}", cells[1]]).texts[-1] != f"[{value}]\n"


@pytest.mark.parametrize(
    ("statements", "expression"),
    [
        ("for key in ['TEMPDIR']:\n    setattr(tempfile, key.lower(), 'VALUE')", "tempfile.tempdir"),
        ("def configure(module):\n    module.tempdir = 'VALUE'\nconfigure(tempfile)", "tempfile.tempdir"),
        (
            "def configure():\n    import tempfile as alias\n    alias.tempdir = 'VALUE'\nconfigure()",
            "tempfile.tempdir",
        ),
        ("PIL.Image.MIME['OWN'] = 'VALUE'", "PIL.Image.MIME.get('OWN')"),
        (
            "from PIL.Image import MIME as table\ntable.update(OWN='VALUE')\ndel table",
            "PIL.Image.MIME.get('OWN')",
        ),
        (
            "def configure(table):\n    table['OWN'] = 'VALUE'\nconfigure(PIL.Image.MIME)",
            "PIL.Image.MIME.get('OWN')",
        ),
    ],
)
def test_task_gets_an_indirect_change_to_a_listed_cache(project, statements, expression):
    for value in ["/tmp/.", "/tmp/./."]:
        cells = [
            "import recell, tempfile, PIL.Image",
            statements.replace("VALUE", value),
            build_call([expression]),
        ]
        assert project.run(cells).texts[-1] == f"[{value!r}]\n"
    assert project.run([*cells[:2], f"pass\n{cells[2]}"]).texts[-1] == f"[{value!r}]\n"


def test_own_container_with_the_name_of_a_listed_cache_reruns_no_task(project):
    definitions = "import re, recell\nclass Table:\n    def add(self, key): self._cache[key] = 1"
    for pattern, task_count in [("a+", 1), ("b+", 0)]:
        source = f"table = Table()\ntable._cache = {{}}\ntable.add(re.compile({pattern!r}).pattern)"
        result = project.run([definitions, f"{source}\n{build_call(['re.escape(str(1))'])}"])
        assert (result.texts[-1], result.counts.get("task", 0)) == ("['1']\n", task_count)


def test_setattr_on_another_object_sends_no_listed_cache(project):
    call = build_call(["os.sep"])
    assert project.run(["import os, recell, types", call]).counts == {"task": 1}
    source = "setattr(types.SimpleNamespace(), 'size', id(os))"
    assert project.run(["import os, recell, types", f"{source}\n{call}"]).counts == {}


def test_listed_cache_that_is_only_read_fails_no_task(project):
    source = """import matplotlib, recell
def add_entry(table): table['size'] = 1
matplotlib.rcParams.update(matplotlib.rcParamsDefault)"""
    assert (
        project.run([source, build_call(["matplotlib.rcParams['lines.linewidth']"])]).texts[-1] == "[1.5]\n"
    )
