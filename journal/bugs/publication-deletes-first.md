# A publication deleted before it wrote

**Found by** the independent test of tasks.

**Symptom.** A killed client, or a full or protected destination, left the files that a task had moved at neither path.

**Cause.** A staged rename is a copy and a deletion, and the publisher deleted first.

**Fix.** Deletions come last. An entry that must make way for one of another type is backed up first. `Overlay.materialize_all` still deletes first, and a replaced source is not yet ordered after its copy.

**Test.** `tests/outputs/regressions/interrupted_rename_loses_user_files.py`, `tests/outputs/regressions/move_to_full_disk_deletes_source.py`, `tests/outputs/regressions/move_into_protected_directory_loses_file.py`.

**Cost.** The source and its copy need space at the same time. Not measured.
