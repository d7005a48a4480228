# The repeated import of a local module deleted outputs or gave other data

**Found by** the independent test of cells.

**Symptom.** A module that empties a directory did so again after later cells were restored. A module with a timestamp or a random sample gave the
edited cell other data than the restored cells had used.

**Cause.** Imports were repeated without the isolation and the verification of a replay.

**Fix.** Local imports are repeated with staged writes and their cell's random state. The cell executes if the modules' data differs from its saved
digest, or a file that they read has changed. The digest includes values that contain the notebook's directory.

The first attempt verified nothing under `recell run`: while it stages, the tracer's import hook bypassed the notebook's source loader, which had been
installed before it.

**Test.** `test_repeated_import_keeps_later_outputs` and the tests that follow it in `tests/notebook/test_replay_isolation.py`.

**Cost.** The users of a nondeterministic module execute after every edit. Not measured.
