"""Settings of the shell and the core that have no public getter and setter, and so are replayed."""

import pytest

from tests.support.notebooks import Project

PLOT = "import matplotlib.pyplot as plt\nplt.figure(figsize=(1, 1)).gca();"
# The cell that configures, with a placeholder for each of two values, and a cell that shows the setting.
SETTINGS = {
    "figure_format": ("%config InlineBackend.figure_format = '{}'", "retina jpeg", PLOT),
    "figure_format_function": (
        "import matplotlib_inline.backend_inline as inline\ninline.set_matplotlib_formats('{}')",
        "retina jpeg",
        PLOT,
    ),
    "backend_magic": ("%matplotlib {}", "agg svg", "import matplotlib\nprint(matplotlib.get_backend())"),
    "displayed_expressions": (
        "from IPython import InteractiveShell\nInteractiveShell.ast_node_interactivity = '{}'",
        "none last_expr_or_assign",
        "x = 1",
    ),
    "future_import": (
        "from __future__ import {}",
        "annotations division",
        "def f(x: int): pass\nf.__annotations__",
    ),
    "alias": ("%alias greet echo {}", "a b", "print(dict(get_ipython().alias_manager.aliases)['greet'])"),
    "arguments": ("import sys\nsys.argv = ['{}']", "a b", "import sys\nprint(sys.argv)"),
    "exception_hook": (
        "import sys\nsys.unraisablehook = {}",
        "print repr",
        "import sys\nprint(sys.unraisablehook)",
    ),
    "temporary_directory": (
        "import tempfile\ntempfile.tempdir = '{}'",
        "a b",
        "import tempfile\ntempfile.tempdir",
    ),
    "stack_size": (
        "import threading\nthreading.stack_size(2**{});",
        "22 23",
        "import threading\nthreading.stack_size()",
    ),
    "collection_threshold": (
        "import gc\ngc.set_threshold({})",
        "900 950",
        "import gc\ngc.get_threshold()[0]",
    ),
    "socket_timeout": (
        "import socket\nsocket.setdefaulttimeout({})",
        "80 90",
        "import socket\nsocket.getdefaulttimeout()",
    ),
    "builtin": ("import builtins\nbuiltins.level = {}", "1 2", "print(level)"),
    "pickling": (
        "import copyreg\ncopyreg.pickle(memoryview, lambda view: (int, ({},)))",
        "1 2",
        "import copy\ncopy.copy(memoryview(b''))",
    ),
    "sqlite_adapter": (
        "import sqlite3\nsqlite3.register_adapter(complex, lambda z: {})",
        "1 2",
        "import sqlite3\nsqlite3.connect(':memory:').execute('select ?', [1j]).fetchall()",
    ),
    "logger_attribute": (
        "import logging\nlogging.getLogger('model').level = {}",
        "10 20",
        "import logging\nlogging.getLogger('model').level",
    ),
    "date_epoch": (
        "import matplotlib.dates\nmatplotlib.dates.set_epoch('{}-01-01')",
        "1900 2000",
        "import matplotlib.dates\nmatplotlib.dates.get_epoch()",
    ),
}


@pytest.mark.parametrize("kind", SETTINGS)
def test_setting_is_restored_and_tracked(cluster, tmp_path, kind):
    statement, values, reader = SETTINGS[kind]
    project, (first, second) = Project(tmp_path), map(statement.format, values.split())
    project.run([first])
    before = project.check([first, reader], executed=[2], replayed=[1])
    after = project.check([second, reader], executed=[1, 2])
    assert (before.texts, before.images) != (after.texts, after.images)


def test_first_figure_of_a_process_is_shown_inside_a_style_context(cluster, tmp_path):
    project = Project(tmp_path)
    project.run([PLOT])
    assert project.check([PLOT, "with plt.style.context('bmh'): plt.plot([1])"], executed=[2]).images[1]
