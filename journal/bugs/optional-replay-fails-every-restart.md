# An edited cell failed after a library stored a timestamp

**Found by** trying ordinary programs near the fixes to tasks' library state.

**Symptom.** A cell makes a library keep a session with a time or a process id. After an edit of a later cell that submits a task,
`recell run` restarted three times and failed with "a discarded cell may have changed" the library.

**Cause.** An optional replay of the first cell changed the library differently. Its failure was suppressed, so the run went back only to the edited cell,
and each new process made the same replay.

**Fix.** The later error names the cells whose replay diverged, so they execute.

**Test.** `test_edited_task_cell_runs_after_a_library_stored_its_process_id` in `tests/execution/test_task_imports.py`.

**Cost.** That cell executes after each such edit.
