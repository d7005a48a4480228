# Changes that had taken effect were published again

**Found by** the independent test of tasks.

**Symptom.** A parent task reverted or deleted the files of its nested tasks. Writes through a link were repeated in its new target.

**Cause.** The result of a volatile task listed its real changes with its staged ones.

**Fix.** A volatile task reports only its own staged changes.

**Test.** `tests/outputs/regressions/parent_task_reverts_update_of_nested_output.py`, `tests/outputs/regressions/parent_task_deletes_outputs_of_returned_refs.py`, `tests/outputs/regressions/retargeted_link_overwrites_other_directory.py`.

**Cost.** The omitted files are not in checkpoints or bundles. Not measured.
