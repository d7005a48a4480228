# Another writer went unseen once a bound of the watch was reached

**Found by** the independent test of leads, and by reading the other bounds of `tracing/outputs`.

**How it showed.** A cell kept `summary.txt` open and wrote into 64 other directories. Another notebook's cell was then saved with the first one's line in that file.

**Cause.** The least recently used directory was closed, with the lock of the open file.

**Fix.** Only directories without a lock are closed.

**The same mistake elsewhere.**

| Bound or error | Was | Now |
| --- | --- | --- |
| 1,024 watched directories | The oldest lost its watch, also with an open file | Only one without an open file does |
| 1,024 watched files | Further ones had no watch | No bound but the kernel's |
| No inotify instance or watch is left, or the directory cannot be opened | Nothing was detected, for the rest of the process | The cell is volatile, and the reason names the limit. The next cell tries again. |
| The event queue overflows | All files were forgotten | Closed files keep their versions. The cell is volatile if a file was open. |

A fallback without inotify was not built. The moment of the cell's `close` is then unknown, so no version can be called its own.

The other bounds there only choose between two correct methods, such as copying to memory or to disk.

**Test.** `tests/outputs/test_close_watch.py`.

**Cost.** A user whose inotify limits are exhausted, as by an editor, saves no cell that writes a file. Tasks are unaffected.
