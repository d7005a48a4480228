# Python 3.14 and 3.15

## Problem

conda-forge installs 3.14 or 3.15 by default, and recell refused both. With the bound lifted, 14 of 498 tests of tests/fingerprint failed on 3.14.
The worst difference failed none of those: recell read a word of each dictionary that no longer counts its changes.

| Change in Python | What relied on it | Now |
| --- | --- | --- |
| Dictionaries have no version tag | Finding a task's changes to libraries and to its globals, and a cell's writes to the namespace | See below. The namespace's write log always says "any name", which was its fallback. A task's plain globals are compared by address. |
| New opcodes for small integers, common constants, borrowed locals and subscripts | Eleven analyses of bytecode | One module maps them to those of 3.13. No analysis changed. |
| Annotations are evaluated on first use, by a function that holds the class's own dictionary | Saving classes and functions | They are evaluated when saved, as earlier versions did at the definition. If that raises, they are saved as text. |
| A local that is passed to a call may not count as a reference | `sys.getrefcount` against a constant | One of the nine uses passed a local. The others pass a temporary, or calibrate themselves. |

## Detecting changes without version tags

After every task, a worker compares the state of the libraries that it has imported. No-op tasks a second in a map of 20,000 whose function names
the library, on 2 workers. Two runs each, on a shared machine at a load of 20 to 30, with other library versions on 3.11.

| Method | No library | numpy | xarray |
| --- | --- | --- | --- |
| 3.11: one version tag for each dictionary | 26,200; 26,900 | 14,500; 13,300 | 9,600; 10,200 |
| 3.14: list the keys and values, and compare their addresses | 20,600; 16,200 | 3,800; 2,300 | 520; 440 |
| 3.14: **compare the tables' memory** (`dictionary_images.py`) | 27,000; 23,500 | 9,900; 8,000 | 2,100; 2,100 |

Listing touches every object to count a reference. Joining views of the tables touches none. A task with xarray still costs about 1 ms
on 3.14, against 0.2 ms. That matters only for tasks of a few milliseconds.

Dictionary watchers would cost nothing for an unchanged dictionary. They were not built: their callback must be native. One made with ctypes would
run Python code, and let other threads run, in the middle of a dictionary's update.
