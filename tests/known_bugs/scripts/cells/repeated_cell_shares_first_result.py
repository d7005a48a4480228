"""In the very first run, a cell is "restored" from an equal cell above it, so two draws or directories are one.

A notebook with two sections that each start with `work_directory = tempfile.mkdtemp()` gets one directory, and
the second section overwrites the first one's file. Two equal cells that draw unseeded noise give equal arrays. No
run of plain Python gives these results, so this is not "the first saved result stands" for one cell.

Cause: notebook/engine.py `Engine.restore_cell` looks a cell up by source and reads only. It accepts the record
that an earlier position of the same run saved, although `CellRecord.has_unseeded_draws` is known.
Control: the second cell differs by a `pass` statement.
"""

import sys

from harness import Run, check_scenarios

suffix = "\npass" if "--control" in sys.argv else ""
draw_noise = "noise = np.random.normal(size=10_000)"
create_directory = "work_directory = Path(tempfile.mkdtemp())"
noise_cells = [
    "import numpy as np",
    draw_noise,
    "member_1 = 15 + noise",
    draw_noise + suffix,
    "member_2 = 15 + noise",
    "print('correlation', round(abs(np.corrcoef(member_1, member_2)[0, 1])))",
]
directory_cells = [
    "import tempfile\nfrom pathlib import Path",
    create_directory,
    "historical = work_directory / 'mean.txt'\nhistorical.write_text('14');",
    create_directory + suffix,
    "future = work_directory / 'mean.txt'\nfuture.write_text('17');",
    "print('warming', int(future.read_text()) - int(historical.read_text()))",
]
check_scenarios({"noise": [Run(noise_cells)], "mkdtemp": [Run(directory_cells)]})
