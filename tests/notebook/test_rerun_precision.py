"""Edits execute the cells that they affect and no others."""

import pytest

from tests.support.notebooks import Project


@pytest.fixture
def project(cluster, tmp_path):
    return Project(tmp_path)


def test_reused_scratch_names_are_not_dependencies(project):
    project.write_file("input.txt", "data")
    loop = (
        "total = 0\nfor i in range({}):\n    total += i\n"
        "with open('input.txt') as f:\n    print(total, f.read())"
    )
    project.check([loop.format(5), loop.format(50_000)])
    project.check([loop.format(6), loop.format(50_000)], executed=[1])


def test_function_depends_on_a_global_where_it_is_called(project):
    rest = ["def scale(x): return x * factor", "print(scale(2))", "print(sum(map(scale, range(9000))))"]
    project.check(["factor = 2", *rest])
    result = project.check(["factor = 3", *rest], executed=[1, 3, 4])
    assert result.get_reason(3) == "factor: 2 -> 3"


def test_function_that_assigns_a_global(project):
    define = "def reset():\n    global level\n    level = 0"
    project.check([define, "level = 0", "reset()", "print(level)"])
    project.check([define, "level = 5", "reset()", "print(level)"], executed=[2, 3])


def test_instances_of_one_class_are_independent(project):
    define = "from dataclasses import dataclass\n@dataclass\nclass Point:\n    x: int"
    end = ["q = Point(9)", "print(q)", "print(isinstance(p, Point), type(p) is type(q))"]
    project.check([define, "p = Point(1)", *end])
    project.check([define, "p = Point(2)", *end], executed=[2, 5])


def test_changed_class_attribute_reaches_instances(project):
    start = ["class Model:\n    rate = 1", "model = Model()"]
    project.check([*start, "Model.rate = 2", "print(model.rate)"])
    project.check([*start, "Model.rate = 3", "print(model.rate)"], executed=[3, 4])
    project.check([*start, "Model.rate = 3", "print(model.rate + 1)"], executed=[4])


def test_added_import_executes_only_its_cell(project):
    rest = ["values = np.arange(4)", "print(values.sum())"]
    project.check(["import numpy as np", *rest])
    project.check(["import numpy as np\nimport pandas as pd", *rest], executed=[1])


def test_comments_in_cells_with_magics_are_ignored(project):
    project.run(["%%time\nx = 1", "%precision 3\ny = (1\n% 2)"])
    assert project.run(["%%time\n# note\nx  =  1", "# note\n%precision 3\ny = (1 % 2)"]).executed == []


def test_trailing_semicolon_is_part_of_the_source(project):
    project.check(["1 + 1"])
    project.check(["1 + 1;"], executed=[1])


def test_timed_cell_is_tracked(project):
    timed = "%%time\ny = x * 2"
    project.run(["x = 1; z = 0", timed, "print(y)"])
    assert project.run(["x = 1; z = 1", timed, "print(y)"]).executed == [1]
    assert project.run(["x = 2; z = 1", timed, "print(y)"]).texts[2] == "4\n"


def test_local_module_is_tracked_per_definition(project):
    module = "from constants import BASE\ndef first(): return BASE\ndef second(): return {}\n"
    project.write_file("constants.py", "BASE = 1")
    project.write_file("helpers.py", module.format(2))
    project.check(["from helpers import first, second", "print(first())", "print(second())"])
    project.write_file("helpers.py", "# comment\n" + module.format(2))
    project.check(executed=[])
    project.write_file("helpers.py", "# comment\n" + module.format(3))
    project.check(executed=[1, 3])
    project.write_file("constants.py", "BASE = 5")
    project.check(executed=[1, 2])


def test_import_inside_a_function_is_tracked(project):
    project.write_file("constants.py", "BASE = 1")
    project.check(
        [
            "def get_base():\n    import constants\n    return constants.BASE",
            "print(get_base())",
            "get_base()",
        ]
    )
    project.write_file("constants.py", "BASE = 2")
    project.check()


def test_file_read_at_import_reaches_every_importing_cell(project):
    project.write_file("constants.py", "BASE = open('base.txt').read()")
    project.write_file("base.txt", "1")
    project.check(["import constants", "from constants import BASE", "print(BASE)"])
    project.write_file("base.txt", "2")
    project.check()


def test_cached_function_passes_its_inputs_to_later_cells(project):
    project.write_file(
        "loader.py", "import functools\n@functools.cache\ndef load(): return open('base.txt').read()"
    )
    project.write_file("base.txt", "1")
    project.check(["import loader", "loader.load();", "print(loader.load())"])
    project.write_file("base.txt", "2")
    project.check(executed=[2, 3])


@pytest.mark.parametrize("directory_name", ["colleague", "home/colleague/project"])
def test_local_module_with_its_own_path_works_for_a_colleague(project, directory_name):
    module = (
        "import pathlib\nHERE = pathlib.Path(__file__).parent\n"
        "PATHS = {name: HERE / name for name in ('a', 'b')}\n"
        "def load(): return (HERE / 'base.txt').read_text()"
    )
    project.write_file("loader.py", module)
    project.write_file("base.txt", "1")
    project.check(["import loader", "print(loader.load())"])
    colleague = project.copy_for_colleague(directory_name)
    colleague.check(executed=[])
    colleague.write_file("base.txt", "2")
    colleague.check(executed=[2])


def test_absolute_path_is_not_restored_at_another_location(project):
    project.write_file("base.txt", "1")
    project.check(["import os\npath = os.path.abspath('base.txt')", "print(open(path).read())"])
    colleague = project.copy_for_colleague()
    colleague.write_file("base.txt", "2")
    colleague.check()


def test_open_figure_carries_over_with_a_file_backend(project):
    start = "import matplotlib\nmatplotlib.use('Agg')\nimport matplotlib.pyplot as plt"
    project.check([start, "plt.plot([1, 2]);", "print(len(plt.gca().lines))"])
    project.check(
        [start, "plt.plot([1, 2]);", "print(len(plt.gca().lines), plt.get_fignums())"],
        executed=[3],
        replayed=[1],
    )
    project.check(
        [start, "plt.plot([1]); plt.plot([2]);", "print(len(plt.gca().lines))"], [2, 3], replayed=[1]
    )


def test_output_history_is_available_after_restored_cells(project):
    project.check(["x = 6", "x * 7", "print(_)"])
    project.check(["x = 6", "x * 7", "print(_ + 1, Out[2], _2)"])
    project.check(["x = 5", "x * 7", "print(_ + 1, Out[2], _2)"])


def test_top_level_await_and_star_import(project):
    start = ["from math import *", "import asyncio\nx = await asyncio.sleep(0, 4)"]
    project.check(start)
    project.check([*start, "print(sqrt(x))"], executed=[3])


def test_reset_magic_deletes_restored_variables(project):
    project.check(["x = 1"])
    project.run(["x = 1", "%reset -f", "y = 2"])
    assert project.run(["x = 1", "%reset -f", "y = 2", "print('x' in globals(), y)"]).texts[3] == "False 2\n"


def test_forked_workers_read_restored_variables(project):
    fan_out = (
        "import multiprocessing\ndef scale(x): return x * factor\n"
        "with multiprocessing.get_context('fork').Pool(2) as pool:\n    print(pool.map(scale, [1, {}]))"
    )
    project.check(["factor = 2", fan_out.format(2)])
    project.check(["factor = 2", fan_out.format(3)], executed=[2])
    project.check(["factor = 3", fan_out.format(3)], executed=[1, 2])


def test_local_module_that_patches_a_library_affects_later_cells(project):
    project.write_file("patches.py", "import math\nmath.level = 1")
    project.check(["import math, patches", "print(math.level)"])
    project.write_file("patches.py", "import math\nmath.level = 2")
    project.check(executed=[1, 2])


def test_restored_imports_wait_until_their_package_is_used(project):
    start = ["import sys, matplotlib", "from matplotlib import dates"]
    project.run(start)
    assert project.run([*start, "print('matplotlib' in sys.modules)"]).texts[2] == "False\n"
    project.check([*start, "print(matplotlib.dates.DAYS_PER_WEEK)"], executed=[3])


def test_file_that_is_left_open_is_complete_after_the_run(project):
    for _ in range(2):
        project.run(["log = open('log.txt', 'w')", "log.write('entry');"])
        assert (project.directory / "log.txt").read_text() == "entry"
