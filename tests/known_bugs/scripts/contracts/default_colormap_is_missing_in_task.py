"""A task that draws with matplotlib fails if the notebook's default colormap is not one of matplotlib's own.

Promise: docs/identity.md says that tasks adopt `rcParams`. The task raises "None is not a valid value for cmap".
The usual trigger is `sns.set_theme()` (`--seaborn`), after which `savefig` of a line plot fails too.

Cause: the task adopts `image.cmap`, but fingerprint/task_patches.py `find_colormaps` ships only the colormaps that
the task's code names, and the task process does not import the library that registers this one.
Control: the default colormap is unchanged.
"""

import sys

from harness import IS_CONTROL, run_scenario

SETUP = """plt.colormaps.register(plt.cm.gray.copy(), name="rocket")
plt.rcParams["image.cmap"] = "rocket"
"""
TASK = """@recell.task
def draw_image(value):
    figure, axes = plt.subplots()
    image = axes.imshow([[value, 2]])
    plt.close(figure)
    return image.cmap.name"""


def run_case(workspace):
    setup = "import seaborn as sns\nsns.set_theme()" if "--seaborn" in sys.argv else SETUP
    cells = [
        "import recell\nimport matplotlib.pyplot as plt",
        "pass" if IS_CONTROL else setup,
        TASK,
        "print(draw_image.submit(1).result())",
    ]
    return "viridis" if IS_CONTROL else "rocket", workspace.run_cells(cells, is_required=False)


run_scenario(run_case)
