# An updated input looked older than an earlier import's output

**Found by** the independent test of the fixes to bundles.

**Symptom.** A partner imported an updated bundle into the same directory. A cell that rebuilds its output if the input is newer kept the old result.

**Cause.** The input got [the author's time](included-inputs-lost-their-times.md), but the old output had the later time of the partner's run.

**Fix.** The extraction sets the author's times only if the directory and the data roots have no file besides the bundle's, and no omitted output exists.

**Rejected.** Never setting them. A first import would then again give a wrong answer for a cell that sorts its inputs by time.

**Tests.** `tests/bundle/regressions/updated_input_looks_older_than_output.py`, `test_included_input_is_not_older_than_an_existing_file`.

**Cost.** `import -o` lists those directories until it finds another file.

**Later.** Beside other files, inputs had the order of their extraction. [The rule for incomplete inputs](../incomplete-inputs.md) restores the work that read their times, and fails new work that does.
