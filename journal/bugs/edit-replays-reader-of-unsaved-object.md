# Open: an edit replays an expensive cell that only read a connection

**Found by** the review of the known limits.

**Symptom.** The cell is replayed after an edit below it. No answer is wrong.

**Cause.** Every user of an unsaved variable joins its lineage.

**Why it is open.** No attempt is recorded. Such an object has no digest, so a read cannot be told from a mutation.

**Test.** `tests/known_bugs/scripts/notebook/edit_replays_expensive_reader_of_unsaved_object.py`, expected to fail.

**Cost.** There is no fix.
