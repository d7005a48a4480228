# A publication undid changes that its task had not seen

**Found by** the independent test of tasks and Dask.

**Symptom.** Tasks that rewrote one file lost updates. A rename or `rmdir` deleted files that had just arrived. A merged call got an outdated listing.

**Cause.** A batch was validated before any of it was published, volatile results were not validated, and any changed listing of an output directory was accepted.

**Fix.** The observations of the paths that a task replaces or deletes must hold after all earlier publications. Otherwise it executes again. The exception for listings excludes deleted directories and merged calls.

**Test.** `tests/outputs/regressions/tasks_that_rewrite_one_file_lose_updates.py`, `tests/outputs/regressions/rmdir_deletes_outputs_of_sibling_tasks.py`, `tests/outputs/regressions/directory_rename_deletes_new_user_file.py`, `tests/execution/regressions/rerun_joins_task_with_outdated_listing.py`.

**Cost.** Conflicting tasks execute again, one at a time after their second conflict. Not measured.
