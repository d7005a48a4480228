# An edited Excel export executed an earlier cell that exported too

**Found by** the independent test of the clients.

**Symptom.** Beside seaborn, a threshold edit in a cell that calls `to_excel` executed the expensive cell that wrote the first workbook.

**Cause.** openpyxl copies `idx_base` to a `Sequence` descriptor just before each use. The watch took the first copy for a change to the library.

**Fix.** That attribute is a known cache. A real change to openpyxl that a later cell reaches only through pandas still makes the run go back.

**Test.** `tests/reruns/regressions/excel_export_reruns_earlier_cell.py`.

**Cost.** None is known.
