"""The lazy initialization that a process's first figure causes is no change by its cell."""

import pytest

from tests.support.notebooks import Project

PLOT_SOURCE = "time.sleep(1.5)\nvalues = [1, 4, 9]\nplt.plot(values);"


@pytest.mark.parametrize(
    ("statement", "last_source"),
    [
        ("import pandas as pd\npd.options.display.max_rows = 20\nthreshold = THRESHOLD", "print(threshold)"),
        (
            "import PIL.Image\ndef call_method(value, name): return getattr(value, name)()",
            "plt.plot([THRESHOLD, *values]);",
        ),
        ("%config InlineBackend.figure_format = 'retina'", "print(THRESHOLD, values)"),
        ("%config InlineBackend.print_figure_kwargs = {'dpi': 50}", "plt.plot([THRESHOLD, *values]);"),
        ("%config InlineBackend.figure_formats = ['png', 'svg']", "print(THRESHOLD, values)"),
    ],
    ids=["option", "getattr", "figure_format", "print_figure_kwargs", "figure_formats"],
)
def test_edit_restores_the_cell_of_the_first_figure(cluster, tmp_path, statement, last_source):
    project = Project(tmp_path)
    cells = [f"import time\nimport matplotlib.pyplot as plt\n{statement}", PLOT_SOURCE, last_source]
    project.run([cell.replace("THRESHOLD", "1") for cell in cells])
    assert project.check([cell.replace("THRESHOLD", "5") for cell in cells]).statuses[1] == "restored"


@pytest.mark.parametrize(
    "statement",
    [
        "import matplotlib_inline.backend_inline as backend\nbackend.set_matplotlib_formats('png')",
        "%config InlineBackend.figure_format = 'png'",
        "pass",
    ],
)
def test_edited_plot_uses_the_latest_figure_format(cluster, tmp_path, statement):
    project = Project(tmp_path)
    setup = "import time\nimport matplotlib.pyplot as plt\n%config InlineBackend.figure_format = 'retina'"
    project.run([setup, PLOT_SOURCE, statement, "plt.plot([1, *values]);"])
    assert project.check([setup, PLOT_SOURCE, statement, "plt.plot([5, *values]);"]).images[-1]
