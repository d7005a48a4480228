"""After an edit, a memory map reads the file that a later cell has renamed over the mapped one.

Promise: a run gives the results and files of a fresh run.
Trigger: cell 1 writes a file, cell 2 maps it, and cell 3 replaces it with `os.replace`. An edited cell reads the map.
Cause: the map is saved as a path, and is loaded only when a cell needs it, after the replacement has been restored.
Control: the array is read into memory.
"""

import sys

from harness import Run, check_scenarios

MODE = None if "--control" in sys.argv else "r"
CELLS = [
    "import os, numpy\nnumpy.save('depths.npy', numpy.arange(3))",
    f"depths = numpy.load('depths.npy', mmap_mode={MODE!r})",
    "numpy.save('new.npy', depths * 2)\nos.replace('new.npy', 'depths.npy')",
]
check_scenarios({"map": [Run([*CELLS, "print(depths.max())"]), Run([*CELLS, "print(depths.sum())"])]})
