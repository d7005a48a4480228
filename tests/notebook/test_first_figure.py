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
    ],
    ids=["option", "getattr"],
)
def test_edit_restores_the_cell_of_the_first_figure(cluster, tmp_path, statement, last_source):
    project = Project(tmp_path)
    cells = [f"import time\nimport matplotlib.pyplot as plt\n{statement}", PLOT_SOURCE, last_source]
    project.run([cell.replace("THRESHOLD", "1") for cell in cells])
    assert project.check([cell.replace("THRESHOLD", "5") for cell in cells]).statuses[1] == "restored"
