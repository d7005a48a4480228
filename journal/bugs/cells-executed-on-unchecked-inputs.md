# Cells executed before the inputs above them were checked

**Found by** the independent test of the known limits.

**Symptom.** On a shared file system, `recell run` executed an edit while it still checked the input files of the restored cells, and held
the edit's effects until the check ended ([speculative-edits.md](../speculative-edits.md)). Three things escaped that:

- A cell with a time budget spent it waiting for the check, and its short result was saved, although no input had changed.
- Native code crashed on the outdated value of a changed input.
- A write to an inherited descriptor, or a signal sent from C, carried an outdated value out of the process.

**Cause.** Only intercepted system calls could be held. Clocks, crashes and older descriptors need none.

**Fix.** The feature is deleted: speculation in the runner, the supervisor's effect gate, speculative tasks and the session's confirmation.
Libraries are still imported during the check. No repair was attempted. Each of the three has its own, but none shows that the list is complete,
and two earlier reviews had each found more.

**Test.** `tests/shared_files/test_input_check_order.py`.

**Cost.** Not measured again. When the feature was built, it saved 0.7 s of an edit with 40,000 files and nothing with 2,400, and lost 1.2 s
after a change.
