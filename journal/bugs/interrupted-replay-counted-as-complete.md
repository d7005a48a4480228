# An interrupted replay counted as complete

**Found by** the independent test of Jupyter.

**Symptom.** A query seemed to hang while the kernel replayed the cell that fills a DuckDB table. After one interrupt it counted 3 of 6 rows, and that
answer was saved for everyone.

**Cause.** The replayer noted a cell's library changes before it ran the cell, and corrected that only after a `ReplayError`.

**Fix.** After any other exception, all libraries of the cell count as changed in an unknown way, so their users are not saved and the kernel asks for
a restart. A replay that swallows an interrupt raises it afterwards, and one whose program is killed is refused. Replaying the cell again would apply
its first part twice.

**Test.** `test_user_of_a_library_whose_replay_was_interrupted_is_not_saved` in `tests/notebook/test_hidden_faults.py`.

**Cost.** Until the restart, the kernel's own cells see the partial state, with a notice.
