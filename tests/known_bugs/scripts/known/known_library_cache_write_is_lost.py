"""An expensive cell's write to a cache of a listed library is lost when the cell is restored.

Trigger: a cell of over 1 s makes the first colour of `plt.cm.jet` transparent through `_lut`. The next cell is edited.
Cause: notebook/libraries/cell_libraries.py `_find_usage` drops `suspected_packages` unless the cell is cheap.
--control makes the cell cheap.
"""

from harness import IS_CONTROL, SLEEP, Run, compare_with_reference

CELLS = [
    "import time\nfrom matplotlib import cm",
    "cm.jet(0)\ncm.jet._lut[0] = 0" + ("" if IS_CONTROL else SLEEP),
]
compare_with_reference(*(Run([*CELLS, f"print({label!r}, float(cm.jet(0)[3]))"]) for label in ("alpha", "opacity")))
