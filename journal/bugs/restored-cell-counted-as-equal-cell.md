# A restored or moved cell counted as an equal cell

**Found by** the independent test of the kernel's fixes.

**Symptom.** After `%recell restore` or a move of code, cells executed, and a partner did not find them.

**Cause.** Every execution under another id was another cell.

**Fix.** An execution is another cell's only if that cell may still have the source. A cell also prefers the occurrence that it has in the last
checkpoint, so a pasted copy keeps its result after the original is deleted.

**Test.** `tests/notebook/regressions/restored_cell_executes_as_equal_cell.py` and `tests/bundle/regressions/moved_cell_is_not_found_by_partner.py`.

**Cost.** None is recorded.

**Still open.** With `--new-ids`, which is expected to fail, the file has ids and the front end sends others without saving. That cannot be told from
a pasted copy of the cell, which must get its own sample, so the cell executes. A file without ids is not affected. No attempt is recorded.
