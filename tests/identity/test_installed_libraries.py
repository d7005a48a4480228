"""What installed libraries import, read and keep."""

import shutil
import subprocess

import pytest

from tests.support.notebooks import Project
from tests.support.serialization import install_library, run_script

OPTIONAL_IMPORT = "try:\n    from solver import k\nexcept ImportError:\n    k = 0\ndef get_value(): return k"
LOOKUPS = {
    "at_import": OPTIONAL_IMPORT,
    "cached_import": (
        "import functools, importlib\n@functools.cache\ndef get_value():\n"
        "    try: return importlib.import_module('solver').k\n    except ImportError: return 0"
    ),
    "probe": "import importlib.util\nk = bool(importlib.util.find_spec('solver'))\ndef get_value(): return k",
    "entry_points": (
        "from importlib.metadata import entry_points\n"
        "plugins = [item.load() for item in entry_points(group='solvers')]\ndef get_value(): return plugins"
    ),
    "name_convention": (
        "import pkgutil\nnames = [item.name for item in pkgutil.iter_modules() if item.name == 'solver']\n"
        "def get_value(): return names"
    ),
}
STATEFUL_LIBRARY = """
import functools, itertools, numpy
def extend_numpy(): numpy.typecodes['Float'] += '!'; return numpy.typecodes['Float']
factors, counter = [], itertools.count()
class Model:
    _offset = 0
def calibrate(): Model._offset += 1; return Model._offset
def draw(): return next(counter)
"""
# The body of a task that returns a different value if it ran before in its process.
STATE_CHANGES = {
    "call": "return stateful.calibrate()",
    "iterator": "return stateful.draw()",
    "container": "stateful.factors.append(1); return len(stateful.factors)",
    "imported by name": "return __import__('STATEFUL'.lower()).calibrate()",
    "class attribute": "xr.Dataset.seen = getattr(xr.Dataset, 'seen', 0) + 1; return xr.Dataset.seen",
    "class of a value": "cls = type(xr.Dataset().coords); cls.seen = hasattr(cls, 'seen'); return cls.seen",
    "class under an alias": "Table.seen = hasattr(Table, 'seen'); return Table.seen",
    "through another library": "return stateful.extend_numpy()",
    "audited container": "np.typecodes['All'] += '!'; return np.typecodes['All']",
    "registry": "names = csv.list_dialects(); csv.register_dialect('semicolon', delimiter=';'); return names",
    "native setting": "return csv.field_size_limit(csv.field_size_limit() + 1)",
    "private setting": "day = calendar.firstweekday(); calendar.setfirstweekday(day + 1); return day",
    "option": "return np.seterr(all='raise')",
    "working directory": "os.chdir('..'); return len(os.getcwd())",
    "memory file": "fs = fsspec.filesystem('memory'); found = fs.exists('a'); fs.touch('a'); return found",
    "umask": "return os.umask(0o077)",
}


def install_compiled_model(site_directory, source):
    (site_directory / "model").mkdir()
    command = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", site_directory / "model/core.so"]
    subprocess.run(command, input=source, text=True, check=True)
    install_library(
        site_directory, "model", "1.0", "import ctypes\ncore = ctypes.CDLL(__path__[0] + '/core.so')"
    )
    (site_directory / "model.py").rename(site_directory / "model/__init__.py")


def test_undeclared_dependencies_count_when_installed_or_upgraded(tmp_path, site_directory, private_cluster):
    for name, source in LOOKUPS.items():
        install_library(site_directory, name, "1.0", source)
    cells = [f"import recell, {', '.join(LOOKUPS)}", OPTIONAL_IMPORT + "\nprint(k)"]
    for name in LOOKUPS:
        call = f"{name}.get_value()"
        cells += [
            f"print({call})",
            f"print(recell.task(lambda _: COUNT('') and {call}).map([1, 2]).result())",
        ]
    project = Project(tmp_path)
    project.check(cells)
    install_library(site_directory, "unrelated", "1.0")
    project.check(cells, executed=[1, len(cells) - 1, len(cells)])
    for version in (1, 2):
        install_library(site_directory, "solver", version, f"k = {version}")
        (site_directory / f"solver-{version}.dist-info/entry_points.txt").write_text(
            "[solvers]\na = solver:k"
        )
        project.check(cells)


def test_module_without_metadata_counts_by_content(tmp_path, site_directory, cluster):
    project = Project(tmp_path)
    for value in (1, 2):
        (site_directory / "copied.py").write_text(f"k = {value}")
        project.check(["import copied", "print(copied.k)"], executed=[1, 2])


def test_library_of_a_python_subprocess_counts(tmp_path, site_directory, cluster):
    project = Project(tmp_path)
    command = "[sys.executable, '-Pc', 'import solver; print(solver.k)']"
    for version in (1, 2):
        install_library(site_directory, "solver", version, f"k = {version}")
        project.check([f"import subprocess, sys\nprint(subprocess.check_output({command}))"], executed=[1])
    project.check(executed=[])


def test_local_plugin_counts_for_later_cells(tmp_path, site_directory, cluster):
    install_library(site_directory, "regrid", "1.0", OPTIONAL_IMPORT)
    project = Project(tmp_path)
    for value in (1, 2):
        project.write_file("solver.py", f"k = {value}")
        project.check(["import regrid", "print(regrid.get_value())"])


def test_tasks_move_to_a_worker_with_the_same_optional_dependencies(
    tmp_path, site_directory, create_cluster, monkeypatch
):
    install_library(site_directory, "regrid", "1.0", OPTIONAL_IMPORT)
    install_library(tmp_path / "extended/site-packages", "solver", "1.0", "k = 1")
    extended_path = f"{site_directory}:{tmp_path}/extended/site-packages"
    cluster = create_cluster(stores=1, workers=2)
    cluster.kill_nodes("worker-1")
    monkeypatch.setenv("PYTHONPATH", extended_path)
    cluster.start_nodes("worker-1")
    project = Project(tmp_path)
    script = """
        import recell, regrid, time
        print(set(recell.task(lambda _: time.sleep(0.02) or regrid.get_value()).map(range(40)).result()))
    """
    for expected, path in enumerate([str(site_directory), extended_path]):
        project.environment |= {"PYTHONPATH": path, "RECELL_CLUSTER": str(cluster.cluster_file)}
        assert run_script(project, script) == f"{{{expected}}}\n"


def test_variables_that_libraries_read_at_import_rerun(tmp_path, site_directory, private_cluster):
    sources = {
        "named": "import os\nk = os.environ.setdefault('METHOD', 'default')",
        "scanned": "import os\nk = [item for item in os.environ.items() if item[0].startswith('SCANNED_')]",
    }
    cells = ["import recell, named, scanned"]
    for name, source in sources.items():
        install_library(site_directory, name, "1.0", source)
        cells += [f"print({name}.k)", f"print(recell.task(lambda: COUNT('') and {name}.k).submit().result())"]
    project = Project(tmp_path)
    project.environment["N"] = "0"
    project.check(cells)
    project.environment |= {"UNRELATED": "1", "N": "1"}
    project.check(cells, executed=[])
    project.environment["METHOD"] = "bilinear"
    assert "environment variable METHOD" in project.check(cells, executed=[1, 2, 3]).get_reason(2)
    project.environment["SCANNED_ORDER"] = "2"
    project.check(cells, executed=[1, 4, 5])


def test_library_call_that_searches_the_variables_reruns(tmp_path, site_directory, cluster):
    source = (
        "import os\ndef copy(): return bool(dict(os.environ))\n"
        "def find(field): return [value for name, value in os.environ.items() if name.lower() == field]"
    )
    install_library(site_directory, "settings", "1.0", source)
    project = Project(tmp_path)
    project.check(["import settings", "print(settings.copy())", "print(settings.find('region'))"])
    project.environment["REGION"] = "arctic"
    project.check(executed=[3], replayed=[2])


@pytest.mark.skipif(not shutil.which("cc"), reason="cc is not installed")
def test_compiled_library_reads_variables_and_keeps_state(tmp_path, site_directory, private_cluster):
    source = (
        '#include <stdlib.h>\nint count; int get_value(void) { return atoi(getenv("SCENARIO")) + count++; }'
    )
    install_compiled_model(site_directory, source)
    project = Project(tmp_path)
    script = (
        "import recell, model\nprint(recell.task(lambda _: model.core.get_value()).map(range(3)).result())"
    )
    for value in (10, 20):
        project.environment["SCENARIO"] = str(value)
        assert run_script(project, script) == f"{[value] * 3}\n"


@pytest.mark.skipif(not shutil.which("cc"), reason="cc is not installed")
def test_file_cached_by_native_code_reruns_exactly_its_readers(tmp_path, site_directory, private_cluster):
    source = """
        #include <stdio.h>
        int gain;
        int get_gain(void) {
            if (!gain) { FILE *file = fopen("gain.txt", "r"); fscanf(file, "%d", &gain); fclose(file); }
            return gain;
        }
    """
    install_compiled_model(site_directory, source)
    project = Project(tmp_path)
    cells = [
        "import recell, model\ndef read_gain(index): COUNT(''); return index % 2 and model.core.get_gain()",
        "print(recell.task(read_gain).map(range(6)).result())",
    ]
    for gain, task_count in [(1, 6), (2, 3)]:
        project.write_file("gain.txt", str(gain))
        assert project.check(cells).counts.total() == task_count


def test_library_state_does_not_reach_later_tasks(tmp_path, site_directory, private_cluster):
    install_library(site_directory, "stateful", "1.0", STATEFUL_LIBRARY)
    script = (
        "import calendar, csv, fsspec, os, recell, stateful, numpy as np, xarray as xr\nTable = xr.Dataset\n"
    )
    for name, body in STATE_CHANGES.items():
        script += f"def change(_): {body}\n"
        script += "results = recell.task(change).map(range(4)).result()\n"
        script += f"if results != results[:1] * 4: print({name!r}, results)\n"
    assert run_script(Project(tmp_path), script) == ""


def test_preloaded_patching_import_reaches_only_its_own_tasks(tmp_path, site_directory, private_cluster):
    install_library(site_directory, "patcher", "1.0", "import numpy\nnumpy.pi = 3")
    install_library(site_directory, "formatter", "1.0", "import numpy\nnumpy.set_printoptions(precision=1)")
    script = """
        import recell
        def use_patcher(_): import patcher, numpy; return str(numpy.array([numpy.pi]))
        def use_formatter(_): import formatter, numpy; return str(numpy.array([numpy.pi]))
        def use_numpy(_): import numpy; return str(numpy.array([numpy.pi]))
        for index, function in enumerate([use_patcher, use_numpy, use_formatter, use_numpy, use_patcher]):
            print(recell.task(function).submit(index).result())
    """
    expected = ["[3]", "[3.14159265]", "[3.1]", "[3.14159265]", "[3]"]
    assert run_script(Project(tmp_path), script).split() == expected


def test_tasks_that_change_no_library_state_share_a_process(tmp_path, site_directory, private_cluster):
    install_library(site_directory, "stateful", "1.0", STATEFUL_LIBRARY)
    script = """
        import os, recell, stateful, numpy as np, pandas as pd, xarray as xr
        xr.Dataset({"t": ("x", [1.0])}).to_netcdf("t.nc")
        def read(_):
            from scipy import ndimage
            with xr.open_dataset(os.path.join(".", "t.nc")) as dataset:
                values = np.sqrt(dataset.t)
            values.name = "root"
            pd.concat([values.to_series()]).mean()
            return os.getpid()
        functions = [read, lambda _: len(stateful.factors) + os.getpid()]
        print(max(len(set(recell.task(function).map(range(12)).result())) for function in functions))
    """
    assert int(run_script(Project(tmp_path), script)) <= 3


@pytest.mark.parametrize(
    "call", ["task(lambda: stateful.factors).submit()", "task(bool).submit(stateful.Model())"]
)
def test_task_that_lacks_a_library_change_is_reported_once(tmp_path, site_directory, private_cluster, call):
    install_library(site_directory, "stateful", "1.0", STATEFUL_LIBRARY)
    project = Project(tmp_path)
    for source, expected_count in [("stateful.Model()", 0), ("stateful.calibrate()", 1)]:
        result = project.run(["import recell, stateful", source, *[f"recell.{call}.result()"] * 2])
        assert result.process.stderr.count("the notebook changed the state of stateful") == expected_count


def test_edit_of_an_installed_module_reruns_cells_and_tasks(tmp_path, site_directory, private_cluster):
    install_library(site_directory, "physics", "1.0", "GRAVITY = 10")
    project = Project(tmp_path)
    cells = [
        "import physics, recell",
        "print(physics.GRAVITY)",
        "print(recell.task(lambda: COUNT('task') and physics.GRAVITY).submit().result())",
    ]
    for value, expected_count in [(10, 1), (10, 0), (98, 1), (97, 1)]:
        (site_directory / "physics.py").write_text(f"GRAVITY = {value}")
        result = project.run(cells)
        assert (result.texts[1:], result.counts["task"]) == ([f"{value}\n"] * 2, expected_count)


def test_edit_of_an_installed_module_by_a_cell_reruns_later_cells(tmp_path, site_directory, private_cluster):
    install_library(site_directory, "physics", "1.0", "GRAVITY = 10")
    project, reader = Project(tmp_path), "print({} * recell.task(read_gravity).submit().result())"
    setup = "import recell\ndef read_gravity():\n    import physics\n    return physics.GRAVITY"
    writer = f"open({str(site_directory / 'physics.py')!r}, 'w').write('GRAVITY = 981');"
    for source, expected in [("pass", "20\n"), (writer, "1962\n")]:
        assert project.run([setup, reader.format(1), source, reader.format(2)]).texts[3] == expected


def test_task_fails_if_a_library_sets_a_variable_for_a_preloaded_import(
    tmp_path, site_directory, private_cluster
):
    install_library(site_directory, "loader", "1.0", "import os\ndef load(): os.environ['GRID'] = 'exact'")
    install_library(site_directory, "grids", "1.0", "import os\nbackend = os.getenv('GRID', 'fast')")
    cells = [
        "import loader, recell",
        "def import_last():\n  loader.load()\n  import grids\n  return grids.backend",
        "def import_first():\n  import grids\n  loader.load()\n  return grids.backend",
        "print(recell.task(import_first).submit().result())",
        "try: recell.task(import_last).submit().result()\nexcept recell.RecellError as error: print(error)",
        "loader.load()\nprint(recell.task(import_last).submit().result())",
    ]
    *_, first_text, error_text, last_text = Project(tmp_path).run(cells).texts
    assert (first_text, last_text) == ("fast\n", "exact\n")
    assert "variable GRID and then imported grids" in error_text


def test_edit_of_an_audited_package_reruns_cells_and_tasks(tmp_path, site_directory, private_cluster):
    install_library(site_directory, "eofs", "1.0", "SCALE = 10")
    project = Project(tmp_path)
    cells = [
        "import eofs, recell",
        "print(eofs.SCALE)",
        "print(recell.task(lambda: COUNT('task') and eofs.SCALE).submit().result())",
    ]
    for value, expected_count in [(10, 1), (10, 0), (98, 1)]:
        (site_directory / "eofs.py").write_text(f"SCALE = {value}")
        result = project.run(cells)
        assert (result.texts[1:], result.counts["task"]) == ([f"{value}\n"] * 2, expected_count)
