# A replayed object referred to the replay's discarded files

**Found by** the independent test of cells.

**Symptom.** A replayed connection read a discarded copy of its database, and a replayed `TemporaryDirectory(dir=...)` named a directory that did not
exist.

**Cause.** Values that cannot be serialized have no digest, so the comparison with the saved execution saw no difference.

**Fix.** A replay is refused if it leaves a staged file open or mapped, and its objects are dropped if `tempfile` had to draw another name. The
restored temporary directory of the refused cell stays behind.

**Test.** `test_replayed_connection_is_not_attached_to_a_discarded_copy` and `test_replay_whose_temporary_name_is_taken_gives_way_to_an_execution` in
`tests/notebook/test_replay_isolation.py`.

**Cost.** Such cells execute. Not measured.
