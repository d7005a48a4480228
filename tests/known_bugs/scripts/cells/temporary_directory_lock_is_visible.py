"""The descriptors that lock a notebook's temporary directories make `select` fail.

Promise: a run gives the results and files of a fresh run.
Trigger: nine cells keep 120 directories from `mkdtemp` each, and the last cell calls `select`. With `--mode`, a cell
copies a `TemporaryDirectory(dir='.')` with `shutil.copytree`, and the copy has the sticky bit.
Cause: notebook/temporary_directories.py `_lock_directory` keeps a descriptor until exit, and the limit of 128 is per
cell. It marks a directory with the sticky bit, which `copytree` copies.
Control: the directories are made with `os.makedirs`.
"""

import sys

from harness import Run, check_scenarios

CELLS = ["import os, select, shutil, tempfile\ndef create(path):\n    os.makedirs(path, 0o700)\n    return path"]
IS_CONTROL = "--control" in sys.argv
if "--mode" in sys.argv:
    CELLS += [
        "path = create('work')" if IS_CONTROL else "work = tempfile.TemporaryDirectory(dir='.')\npath = work.name",
        "shutil.copytree(path, 'results')\nshutil.rmtree(path)\nprint(oct(os.stat('results').st_mode))",
    ]
else:
    CREATE = "create(f'{tempfile.gettempdir()}/{cell}-{index}')" if IS_CONTROL else "tempfile.mkdtemp()"
    CELLS += [f"cell = {cell}\npaths_{cell} = [{CREATE} for index in range(120)]" for cell in range(9)]
    CELLS.append("print(select.select([os.pipe()[0]], [], [], 0))")
check_scenarios({"directories": [Run(CELLS)]})
