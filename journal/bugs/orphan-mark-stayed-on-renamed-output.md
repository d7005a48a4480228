# `user.recell.orphaned` stayed on a renamed output

**Found by** the independent test of the fixes to nested tasks and signals.

**Symptom.** A task of a killed client renamed its output, which kept the extended attribute.

**Cause.** The worker removed the attribute by the file's earlier path.

**Fix.** It keeps an `O_PATH` descriptor of each marked file, and removes the attribute through it once the task has closed the
file.

**Test.** `test_renamed_output_of_a_killed_client_loses_its_mark` in `tests/execution/test_worker_faults.py`.

**Cost.** One descriptor in the worker per marked file.
