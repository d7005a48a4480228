"""Lineages and replays: which cells run again, and that they leave no trace and mix no two executions."""

import json

import pytest

from recell.notebook.replay.lineage import MAX_CHEAP_DURATION
from tests.notebook.test_jupyter_kernel import open_kernel, run_cells
from tests.support.notebooks import Project

EXPENSIVE = f"import time; time.sleep({MAX_CHEAP_DURATION})\n"
# `store` and `fetch` keep their state in the operating system, where no watch can see it.
LIBRARY = """
import os
_descriptor = os.memfd_create('gain')
# recell sees a write to the descriptor, but not a change of its offset.
def store(gain): os.lseek(_descriptor, gain + 1, os.SEEK_SET)
def fetch(): return [offset - 1] if (offset := os.lseek(_descriptor, 0, os.SEEK_CUR)) else []
def write(gain): os.write(_descriptor, bytes(gain + 1))
class Model:
    def __init__(self): self.weight = __import__('random').random()
offsets = []
def shift(offset): offsets.append(offset)
"""
NATIVE_READER = """
import sys
def query(name): return dict.get(sys._getframe(1).f_globals, name)
"""


@pytest.fixture
def project(cluster, tmp_path):
    project = Project(tmp_path)
    project.write_file("site-packages/database.py", NATIVE_READER)
    project.environment["PYTHONPATH"] = str(project.write_file("site-packages/sensors.py", LIBRARY).parent)
    return project


def test_cheap_use_of_a_library_counts_as_a_change(project):
    project.check(["import sensors", "sensors.store(1)", "print(0)", "print(sensors.fetch())"])
    project.check(executed=[])
    project.check(["import sensors", "sensors.store(2)", "print(0)", "print(sensors.fetch())"], [2, 4])
    project.check(["import sensors", "sensors.store(2)", "print(1)", "print(sensors.fetch())"], [3])
    result = project.check(["import sensors", "sensors.store(2)", "sensors.fetch()"], [3], replayed=[2])
    assert result.statuses == ["restored", "replayed", "executed"]
    assert result.get_reason(2) == "rebuilds the state of sensors"


PLUGINS = """
import io, fsspec, xarray, sensors
class Backend(xarray.backends.BackendEntrypoint):
    def open_dataset(self, path, drop_variables=None): return xarray.Dataset({'gain': sensors.fetch()})
class FileSystem(fsspec.AbstractFileSystem):
    def cat_file(self, path): return sensors.fetch()
def plot(data, **options): return sensors.fetch()
"""


@pytest.mark.parametrize(
    "expression",
    [
        "xarray.open_dataset('gain', engine='gauges').gain.values",
        "fsspec.filesystem('gauges').cat_file('gain')",
        "pandas.Series([0]).plot(backend='gauges')",
    ],
)
def test_plugin_that_the_core_calls_counts_as_used(project, expression):
    project.write_file("site-packages/gauges.py", PLUGINS + "def store(gain): sensors.store(gain)")
    project.write_file("site-packages/gauges-1.dist-info/METADATA", "Name: gauges\nVersion: 1")
    project.write_file("site-packages/gauges-1.dist-info/RECORD", "gauges.py,,")
    project.write_file(
        "site-packages/gauges-1.dist-info/entry_points.txt",
        "[xarray.backends]\ngauges = gauges:Backend\n[fsspec.specs]\ngauges = gauges:FileSystem",
    )
    start, reader = "import fsspec, pandas, xarray, gauges", f"print({expression})"
    project.run([start, "gauges.store(1)", reader])
    assert project.check([start, "gauges.store(2)", reader], executed=[2, 3]).texts[2] == "[2]\n"
    project.check([start, "gauges.store(2)", reader + "\nprint()"], executed=[3], replayed=[2])


@pytest.mark.parametrize(
    ("registration", "expression"),
    [
        (
            "codecs.register(lambda name: codecs.CodecInfo(lambda text: (bytes(fetch()), 0), None))",
            "list(''.encode('gain'))",
        ),
        ("dask.sizeof.sizeof.register(complex, lambda value: fetch())", "dask.sizeof.sizeof(1j)"),
        ("class Codec: from_config = lambda config: fetch()", "numcodecs.get_codec({'id': 'gain'})"),
    ],
    ids=["setter", "registry", "entry_point"],
)
def test_library_whose_code_the_core_holds_counts_as_used(project, registration, expression):
    imports = "import codecs, dask.sizeof, numcodecs"
    project.write_file("site-packages/gauges.py", f"{imports}{LIBRARY}{registration}")
    project.write_file("site-packages/gauges-1.dist-info/METADATA", "Name: gauges\nVersion: 1")
    project.write_file("site-packages/gauges-1.dist-info/RECORD", "gauges.py,,")
    project.write_file(
        "site-packages/gauges-1.dist-info/entry_points.txt", "[numcodecs.codecs]\ngain = gauges:Codec"
    )
    start, reader = f"{imports}, gauges", f"print({expression})"
    project.run([start, "gauges.store(1)", reader])
    assert project.check([start, "gauges.store(2)", reader]).texts[2] == "[2]\n"
    assert project.check([start, "gauges.store(2)", reader + "\nprint()"]).texts[2] == "[2]\n\n"


@pytest.mark.parametrize(
    "reader",
    [
        "pathlib.Path()",
        "pathlib.Path().gain",
        "import concurrent.futures as futures\n"
        "futures.ThreadPoolExecutor().submit(repr, pathlib.Path()).result()",
    ],
    ids=["display", "property", "thread"],
)
def test_library_that_patches_the_core_is_used_only_by_the_callers_of_its_patch(project, reader):
    patches = "Path.__repr__ = lambda self: str(fetch())\nPath.gain = property(lambda self: fetch())"
    project.write_file("site-packages/gauges.py", f"from pathlib import Path{LIBRARY}{patches}")
    start, unrelated = "import pathlib, gauges", "print(pathlib.Path('a.nc').suffix)"
    project.run([start, "gauges.store(1)", unrelated, reader])
    assert "[2]" in project.check([start, "gauges.store(2)", unrelated, reader], executed=[2, 4]).texts[3]
    project.check([start, "gauges.store(2)", unrelated + "\nprint()", reader], executed=[3], replayed=[2])
    project.check([start, "gauges.store(2)", unrelated, "print()\n" + reader], executed=[4], replayed=[2])


@pytest.mark.parametrize(
    ("patch", "executed", "replayed"),
    [("lambda: fetch()", [2, 4], [3]), ("functools.partial(fetch)", [2, 3, 4], [])],
    ids=["counted", "uncounted"],
)
def test_library_uses_the_patch_of_another_only_if_it_may_have_called_it(project, patch, executed, replayed):
    imports = "import functools\nfrom pathlib import Path"
    project.write_file("site-packages/gauges.py", f"{imports}{LIBRARY}Path.readers = {{'gain': {patch}}}")
    project.write_file(
        "site-packages/reports.py",
        f"{imports}\ndef get_suffix(): return Path('a.nc').suffix\n"
        "def get_gain(): return Path.readers['gain']()",
    )
    start, readers = "import gauges, reports", ["print(reports.get_suffix())", "print(reports.get_gain())"]
    project.run([start, "gauges.store(1)", *readers])
    assert project.check([start, "gauges.store(2)", *readers], executed, replayed).texts[3] == "[2]\n"


def test_expensive_use_without_a_seen_change_is_neither_replayed_nor_invalidated(project):
    def list_cells(gain):
        return [
            "import sensors",
            f"sensors.store({gain})",
            EXPENSIVE + "len(sensors.offsets)",
            "sensors.fetch()",
        ]

    project.run(list_cells(1))
    project.check(list_cells(2), executed=[2, 4])


def test_expensive_cell_depends_on_the_content_of_seen_changes(project):
    reader = EXPENSIVE + "print(sensors.offsets)"
    project.run(["import sensors", "sensors.shift(2)", reader])
    project.check(["import sensors", "sensors.shift(1 + 1)", reader], executed=[2])
    project.check(["import sensors", "sensors.shift(3)", reader], executed=[2, 3])


def test_expensive_cell_with_a_seen_change_is_replayed(project):
    start = ["import sensors", EXPENSIVE + "sensors.shift(2)"]
    project.run(start)
    project.check([*start, "sensors.offsets"], executed=[3], replayed=[2])


def test_cell_that_always_raises_reruns_no_later_user_of_its_library(project):
    project.write_notebook(["import sensors", "sensors.store(1)\n1 / 0", "sensors.fetch()"])
    notebook = json.loads(project.notebook_path.read_text())
    notebook["cells"][1]["metadata"]["tags"] = ["raises-exception"]
    project.notebook_path.write_text(json.dumps(notebook))
    assert [project.run().executed for _ in range(2)] == [[1, 2, 3], [2]]


def test_replay_writes_privately_and_prints_nothing(project):
    start = [
        "import pathlib, sensors\npath = pathlib.Path('result.txt')",
        "sensors.shift(1)\npath.write_text('first')\nprint('saved')",
        "path.write_text('second');",
    ]
    project.run(start)
    result = project.check([*start, "print(sensors.offsets, path.read_text())"], executed=[4], replayed=[2])
    assert result.process.stdout.count("saved") == 1


def test_replay_sees_the_process_state_of_its_time_and_keeps_the_present_one(project):
    start = [
        "import os, random, sensors\nos.environ['REGION'] = 'north'\nrandom.seed(1)",
        "sensors.shift((os.environ['REGION'], random.random()))",
        "os.environ['REGION'] = 'south'\nos.umask(0o27);",
    ]
    project.run(start)
    reader = (
        "print(random.random(), eval('sensors').offsets, random.random(), os.environ['REGION'], os.umask(0))"
    )
    project.check([*start, reader], executed=[4], replayed=[2])


def test_replay_draws_on_no_open_figure(project):
    start = ["import matplotlib.pyplot as plt, sensors", "sensors.shift(1)\nplt.plot([3, 1]);"]
    project.run(start)
    project.check([*start, "plt.plot([1, 2])\nplt.title(eval('sensors').offsets);"], [3], replayed=[2])


@pytest.mark.parametrize("reader", ["count = len(sensors.offsets + table)", "print(sensors.offsets, table)"])
def test_run_that_went_back_keeps_objects_that_a_saved_execution_lacks(project, reader):
    """After the edit, `table` is in the group of `connection`. The saved reader still matches its value."""
    start = ["import sensors, sqlite3, time\ntable = [1]", "connection = sqlite3.connect(':memory:')", reader]
    project.run(start)
    start[1] += "\nholder = connection, table\nstart_time = time.time()"
    project.check([*start, "connection.execute('select 1');", "print(sensors.offsets)"])


def test_replay_reuses_tasks(project):
    start = [
        "import recell, sensors\n@recell.task\ndef double(x):\n    COUNT('task')\n    return 2 * x",
        "sensors.shift(double.map([1, 2]).result())",
    ]
    project.run(start)
    assert not project.check([*start, "sensors.offsets"], executed=[3], replayed=[2]).counts


def test_cell_whose_input_was_replaced_executes_instead(project):
    start = [
        "import pathlib, sensors\npath = pathlib.Path('gain.txt')\npath.write_text('1');",
        "sensors.shift(path.read_text())",
        "path.write_text('2');",
    ]
    project.run(start)
    result = project.check([*start, "print(sensors.offsets, path.read_text())"], executed=[2, 4])
    assert "gain.txt has changed" in result.get_reason(2)


@pytest.mark.parametrize(
    ("holder", "reader"),
    [
        ("values = (x for x in [token])", "next(values)"),
        ("sensors.shift(token)", "sensors.offsets[1]"),
        ("sensors.shift(x for x in [token])", "next(sensors.offsets[1])"),
    ],
)
def test_two_executions_are_never_mixed(project, holder, reader):
    start = [
        "import os, sensors\nsensors.shift(0)\nprint('ready')",
        f"token = os.urandom(8)\n{holder}",
        "copy = token",
    ]
    project.run(start)
    result = project.check([*start, f"print({reader} == token == copy, len(sensors.offsets))"])
    assert result.statuses[1:] == ["executed"] * 3
    assert result.process.stdout.count("ready") == 1
    project.check(executed=[])


APPEND = "with open('runs.txt', 'a') as log: log.write('x')"
UNREPEATABLE_CHANGE = "import os, sensors\nsensors.shift(os.urandom(8))"


@pytest.mark.parametrize("first_cells", [[], ["import os\nprint(os.path.exists('runs.txt'))"]])
def test_restart_repeats_no_earlier_append(project, first_cells):
    project.run(cells := [*first_cells, APPEND, UNREPEATABLE_CHANGE])
    result = project.check([*cells, "print(len(eval('sensors').offsets))"])
    assert any("The run continues" in notice for notice in result.report["notices"])
    assert (project.directory / "runs.txt").read_text() == "xx"


@pytest.mark.parametrize(
    ("cells", "reader"),
    [
        (["import atexit\natexit.register(int);", APPEND, UNREPEATABLE_CHANGE], ""),
        (["import atexit\natexit.register(int)\n" + APPEND, APPEND, UNREPEATABLE_CHANGE], ""),
        (["values = (x for x in 'a')\n" + APPEND, APPEND, UNREPEATABLE_CHANGE], "print(*values)"),
        ([UNREPEATABLE_CHANGE, APPEND], ""),
        ([UNREPEATABLE_CHANGE, APPEND], APPEND.replace("runs", "new")),
    ],
)
def test_run_stops_if_a_new_process_could_repeat_an_append(project, cells, reader):
    project.run(cells)
    result = project.run([*cells, f"{reader}\nprint(len(eval('sensors').offsets))"], exit_code=1)
    assert "modified runs.txt in place" in result.process.stderr
    append_count = sum(APPEND in cell for cell in cells)
    assert (project.directory / "runs.txt").read_text() == "xx" * append_count
    assert not any("The run continues" in notice for notice in project.check().report["notices"])
    assert (project.directory / "runs.txt").read_text() == "xxx" * append_count


def test_restart_repeats_no_earlier_database_update(project):
    insertion = (
        "import sqlite3\nconnection = sqlite3.connect('runs.db')\n"
        "connection.executescript('create table if not exists runs(x); insert into runs values (1)')\n"
        "row_count = len(connection.execute('select * from runs').fetchall())\nconnection.close()"
    )
    project.run([insertion, UNREPEATABLE_CHANGE])
    result = project.run([insertion, UNREPEATABLE_CHANGE, "print(row_count, len(sensors.offsets))"])
    assert result.texts[2] == "2 1\n", result.process.stderr


def test_printed_text_shows_that_a_replay_differs(project):
    start = ["import time\nvalues = (x for x in [time.time_ns()] * 2)", "print(next(values))"]
    project.run(start)
    texts = project.run([*start, "print(next(values) + 0)"]).texts
    assert texts[1] == texts[2]


def test_saved_execution_stands_if_all_of_its_objects_can_be_loaded(project):
    start = ["import os, sensors", "token = os.urandom(8)\nsensors.store(1)\nprint(token)"]
    first_text = project.run(start).texts[1]
    result = project.run([*start, "assert sensors.fetch() == [1]\nprint(token)"])
    assert result.statuses == ["restored", "replayed", "executed"]
    assert result.texts[2] == first_text


def test_cheap_random_fit_is_not_replayed(project):
    start = ["import sensors", "model = sensors.Model()\nweight = model.weight"]
    project.run(start)
    project.check([*start, "model.weight == weight"], executed=[3])


def test_cheap_random_fit_is_in_the_lineage_of_its_library(project):
    def list_cells(gain):
        return ["import sensors", f"model = sensors.Model()\nsensors.store({gain})"]

    project.run([*list_cells(1), "sensors.fetch()"])
    project.check([*list_cells(2), "sensors.fetch()"], executed=[2, 3])
    project.check([*list_cells(2), "print(sensors.fetch())"], executed=[3], replayed=[2])


def test_cheap_random_fit_that_writes_to_a_descriptor_executes_again(project):
    start = ["import sensors", "model = sensors.Model()\nweight = model.weight\nsensors.write(3)"]
    project.run(start)
    project.check([*start, "print(model.weight == weight, sensors.fetch())"], executed=[2, 2, 3])


def test_random_fit_is_not_repeated_after_its_model_was_used(project):
    start = ["import sensors", "model = sensors.Model()\nweight = model.weight"]
    project.run(start)
    project.check([*start, "print(model.weight == weight)\ndel model, weight", "sensors.offsets"], [3, 4])


def test_object_is_rebuilt_in_the_library_state_of_its_time(project):
    cells = ["import math\nmath.level = 1", "levels = (x for x in [math.level])", "math.level = 2"]
    project.run(cells[:2])
    project.check([*cells, "print(list(levels))"])
    project.check([*cells, "print(*levels)"], executed=[4], replayed=[1, 2, 3])


def test_kernel_refuses_to_mix_two_executions(project):
    cells = ["import os\ntoken = os.urandom(8)\nvalues = (x for x in [token])", "next(values) == token"]
    project.run(cells[:1])
    with open_kernel(project) as kernel:
        kernel.execute_cell(project.instrument_cell(cells[0]))
        reply = kernel.execute_cell(project.instrument_cell(cells[1]), expected_status="error").reply
        assert "Cell 1 cannot be replayed" in reply["evalue"]
        assert run_cells(kernel, project, cells)[-1].text == "True"


@pytest.mark.parametrize("prefix", ["", EXPENSIVE, "for index in range(9999): pass\n"])
def test_lookup_that_bypasses_the_namespace_methods_is_a_read(project, prefix):
    reader = prefix + "print(database.query('rain'))"
    project.check(["import database", "rain = 1", "snow = 1", reader])
    project.check(["import database", "rain = 2", "snow = 1", reader], executed=[2, 4])
    project.check(["import database", "rain = 2", "snow = 2", reader], executed=[3])
    project.check(["import database", "rain = 2", "snow = 2", reader + "\nprint(snow)"], executed=[4])


def test_restored_array_can_be_resized_under_any_name(project):
    start = "import numpy as np\nvalues = np.arange(3)"
    for size in (4, 5):
        project.check([start, f"exec('values.res' + 'ize({size})')", "print(values)"])


def test_kernel_replays_the_cells_that_wrote_to_a_replaced_stream(project):
    cells = [
        "import io, sys\noriginal = sys.stdout",
        "sys.stdout = log = io.StringIO()",
        "print('hidden')",
        "sys.stdout = original",
    ]
    with open_kernel(project) as kernel:
        run_cells(kernel, project, cells)
    with open_kernel(project) as kernel:
        assert (
            run_cells(kernel, project, [*cells, "print(log.getvalue().split())"])[-1].text == "['hidden']\n"
        )
