"""Two restored figures no longer share a matplotlib Path.

Trigger: two figures draw one outline. An edited cell scales its vertices through one figure and measures the other.
Cause: fingerprint/adapters/matplotlib.py saves a Path's state as `Unaliased`, with `Sharing.PRESERVED`.
--control gives the second figure its own copy.
"""

from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL

CELLS = [
    "from matplotlib.figure import Figure\nfrom matplotlib.patches import PathPatch\nfrom matplotlib.path import Path",
    "first = Figure()\nfirst.subplots().add_patch(PathPatch(Path([(0, 0), (1, 1)])));",
    f"second = Figure()\nsecond.subplots().add_patch(PathPatch(first.axes[0].patches[0].get_path(){'.deepcopy()' * IS_CONTROL}));",
]
EDIT = "first.axes[0].patches[0].get_path().vertices *= {}\nprint(second.axes[0].patches[0].get_path().vertices.max())"
compare_with_reference(*(Run([*CELLS, EDIT.format(factor)]) for factor in (2, 3)))
