"""Restoring outputs, and state outside the notebook's variables."""

import pytest

from tests.support.notebooks import Project


@pytest.fixture
def project(cluster, tmp_path):
    return Project(tmp_path)


@pytest.mark.parametrize("module", ["random", "numpy.random"])
def test_global_generator_advances_over_restored_cells(project, module):
    start = [f"import {module} as generator", "generator.seed(1)", "print(generator.random())"]
    reseeded = "generator.seed(7)\nprint(generator.random())"
    project.check([*start, "print(1, generator.random())", reseeded])
    project.check([*start, "print(2, generator.random())", reseeded], executed=[4])
    project.check([*start[:2], "print(2, generator.random())", reseeded], executed=[3])


def test_unseeded_draws_are_independent_until_a_cell_seeds(project):
    project.run(["import random", "a = random.random()", "print(random.random())"])
    assert project.run(["import random", "b = random.random()", "print(random.random())"]).executed == [2]
    project.check(["import random", "random.seed(0)", "print(random.random())"], executed=[2, 3])


def test_streams_and_displays_are_replayed(project):
    cells = [
        "import os, sys\nprint('out')\nprint('err', file=sys.stderr)\nos.system('echo child')\n6 * 7",
        "from IPython.display import HTML, clear_output\n"
        "print('gone')\nclear_output()\ndisplay(HTML('<b>x</b>'))",
        "handle = display('before', display_id=True)",
        "handle.update('after')",
        "import matplotlib.pyplot as plt\nplt.plot([1, 2]);",
    ]
    first, second = project.run(cells), project.run(cells)
    assert second.executed == []
    assert second.outputs == first.outputs
    assert second.process.stdout == first.process.stdout.replace("gone\n", "")
    assert first.texts[:4] == ["out\nchild\n42\n", "<IPython.core.display.HTML object>\n", "'after'\n", ""]
    assert "image/png" in second.outputs[4][0]["data"]


# The import, a statement with a value to substitute, and an expression that depends on it.
PROCESS_STATE = {
    "directory": ("import os", "os.chdir('d{}')", "open('value.txt').read()"),
    "directory_magic": ("import os", "%cd -q d{}", "open('value.txt').read()"),
    "environment": ("import os", "os.environ['LEVEL'] = '{}'", "os.getenv('LEVEL')"),
    "module_path": ("import sys", "sys.path.insert(0, 'd{}')", "__import__('plugin').VALUE"),
    "numpy": ("import numpy as np", "np.set_printoptions(precision={})", "np.array([1 / 3])"),
    "pandas": ("import pandas as pd", "pd.options.display.precision = {}", "pd.Series([1 / 3])"),
    "pandas_function": (
        "import pandas as pd",
        "pd.set_option('display.float_format', lambda x: '{}')",
        "pd.Series([1 / 3])",
    ),
    "xarray": (
        "import xarray as xr",
        "xr.set_options(display_max_rows={});",
        "xr.get_options()['display_max_rows']",
    ),
    "matplotlib": (
        "import matplotlib.pyplot as plt",
        "plt.rc('lines', linewidth={})",
        "plt.plot([1])[0].get_lw()",
    ),
    "decimal": ("import decimal", "decimal.getcontext().prec = {}", "decimal.Decimal(1) / 3"),
    "module_attribute": ("import math", "math.level = {}", "math.level"),
    "class_attribute": (
        "from fractions import Fraction",
        "Fraction.level = lambda self: {}",
        "Fraction().level()",
    ),
    "library_container": (
        "import mimetypes",
        "mimetypes.suffix_map['.x'] = '{}'",
        "mimetypes.suffix_map['.x']",
    ),
    "logging": ("import logging", "logging.getLogger('a').setLevel({})", "logging.getLogger('a').level"),
    "warnings": (
        "import warnings",
        "warnings.simplefilter('ignore', lineno={})",
        "max(f[4] for f in warnings.filters)",
    ),
    "magic": ("pass", "%precision {}", "get_ipython().display_formatter.format(1 / 3)"),
    "function": (
        "import sys\ndef configure(n): sys.setrecursionlimit(2000 + n)",
        "configure({})",
        "sys.getrecursionlimit()",
    ),
    "timed_cell": ("import math", "%%capture\n%%time\nmath.level = {}", "math.level"),
    "local_module": ("import settings", "settings.CONFIG['level'] = {}", "settings.get_level()"),
    "local_alias": ("from settings import CONFIG, get_level", "CONFIG['level'] = {}", "get_level()"),
    "local_global": ("from settings import get_scale, set_scale", "set_scale({})", "get_scale()"),
    "accessor": (
        "import pandas as pd",
        "@pd.api.extensions.register_series_accessor('climate')\n"
        "class Climate:\n    def __init__(self, series): self.level = {}",
        "pd.Series().climate.level",
    ),
}
# The other kinds are restored by value.
REPLAYED_KINDS = {
    "accessor",
    "class_attribute",
    "function",
    "library_container",
    "logging",
    "magic",
    "module_attribute",
    "timed_cell",
}
SETTINGS_MODULE = """
CONFIG = {'level': 0}
scale = 1
def get_level(config=CONFIG): return config['level']
def get_scale(): return scale
def set_scale(value):
    global scale
    scale = value
"""


@pytest.mark.parametrize("kind", PROCESS_STATE)
def test_process_state_is_restored_and_tracked(project, kind):
    imports, statement, expression = PROCESS_STATE[kind]
    project.write_file("settings.py", SETTINGS_MODULE)
    for value in (2, 3):
        project.write_file(f"d{value}/value.txt", str(value))
        project.write_file(f"d{value}/plugin.py", f"VALUE = {value}")
    project.run([imports, statement.format(2)])
    replayed = [2] if kind in REPLAYED_KINDS else []
    before = project.check([imports, statement.format(2), f"print({expression})"], [3], replayed)
    after = project.check([imports, statement.format(3), f"print({expression})"], executed=[2, 3])
    assert before.texts[2] != after.texts[2]


def test_setup_inside_other_work_is_replayed(project):
    cells = [
        "import math",
        "for level in range(3):\n    total = level * 2\n    math.level = total",
        "print(math.level)",
    ]
    project.check(cells)
    project.check(executed=[])
    project.check([*cells, "print(-math.level)"], executed=[4], replayed=[2])
