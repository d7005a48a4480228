# A rename over a file kept that file's mode

**Found by** the differential runs against plain Python.

**Symptom.** After `chmod 750 output.txt`, a reused write-then-rename left 750, where the call leaves 644.

**Cause.** The publisher treated every replacement as a write into the existing inode.

**Fix.** Such a file gets a new file's mode. The effect records the mode that the work left, so a restore after a temporary umask widens nothing. The view that tasks get now follows a change of the umask.

**Test.** `tests/outputs/test_reused_attributes.py`.

**Cost.** One `stat` per reused file that arrived by a rename, Zarr chunks included, and a read of the umask per view. Neither was timed. A user's `chmod` of such an output is undone, as in plain Python.

**Left.** Below a default ACL the old mode stays, which is [a limit](../limits-of-observation.md).
