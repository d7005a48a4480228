"""Reading a TIFF file with Pillow makes an expensive cell replay.

Trigger: cell 2 takes 5 s, only reads a TIFF file and leaves a float. The threshold in cell 3, which reads the file
too, is edited.
Cause: Pillow 13.1 increments the class attribute `ImageFileDirectory_v2.__offset_id`. libraries/known_caches.py does
not list   that counter, so it counts as a change to the state of pillow.
--control uses a PNG file.
"""

from tests.support.scenarios.reference import check_cell_is_restored
from tests.support.scenarios.script import IS_CONTROL

PATH = "grid.png" if IS_CONTROL else "grid.tif"
READ = f"np.array(PIL.Image.open({PATH!r}))"
READER = f"print(({READ} > mean + {{}}).sum())"
CELLS = [
    "import time, numpy as np, PIL.Image",
    f"mean = float({READ}.mean())\ntime.sleep(5)",
    READER.format(1),
]
WRITE = (
    f"""python -c "import PIL.Image; PIL.Image.frombytes('L', (4, 4), bytes(range(16))).save({PATH!r})" """
)
check_cell_is_restored(CELLS, READER.format(3), 2, WRITE)
