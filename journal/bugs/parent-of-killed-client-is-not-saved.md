# A dead client's parent task is not saved if a nested task writes a file (open)

**Found by** the independent test of the core.

**Symptom.** The next run executes the parent again. Its finished nested tasks are reused.

**Cause.** A parent publishes the files of its nested tasks before it continues, and an attempt for which no call waits may change
no real file.

**Considered.** Neither option was implemented. If the parent published anyway, even only absent files, it could undo a later
run's write or deletion. If it continued without publishing, it and its later nested tasks would act on missing files. Both risk a
wrong answer to save a rerun. A fix needs a private view of the files that nested tasks share across workers.

**Test.** `tests/known_bugs/scripts/execution/parent_of_killed_client_is_not_saved.py`, expected to fail.

**Cost.** There is no fix yet, so the parent executes once more.
