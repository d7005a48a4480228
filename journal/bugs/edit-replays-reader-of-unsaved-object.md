# Open: an edit replays an expensive cell that only read a connection

**Found by** the review of the known limits.

**Symptom.** The cell is replayed after an edit below it. No answer is wrong.

**Cause.** Every user of an unsaved variable joins its lineage.

**Why it is open.** Such an object has no digest, so a read cannot be told from a mutation. Even a read-only SQLite connection takes
temporary tables, `ATTACH`, pragmas and `create_function`. SQLite's authorizer could report those, but that is a rule for one type, and the user may set their own. It was not built.

**Test.** `tests/known_bugs/scripts/notebook/edit_replays_expensive_reader_of_unsaved_object.py`, expected to fail.

**Cost.** The whole cell: an edit below a cell of 5.02 s took 5.6 s. One run, on a shared machine.
