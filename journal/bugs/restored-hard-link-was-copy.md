# A restored hard link was a copy

**Found by** the differential runs against plain Python.

**Symptom.** A restored cell's link, or one between a task's outputs, did not share its inode.

**Cause.** No effect describes a hard link.

**Fix.** A cell depends on the inode, link count and modification time of its linked outputs, except under an import. A task that leaves such a link applies its files itself.

**Failed attempt.** Making the cell volatile lost its reuse while the links were intact (`tests/outputs/test_shared_paths.py`).

**Test.** `tests/outputs/test_reused_attributes.py`.

**Cost.** Such a task runs every time, and such a cell runs in a project's copy.
