# A cell that caught an outage of the store was saved with its fallback value

**Found by** the independent test of Jupyter.

**Symptom.** A cell read a restored variable inside `try ... except Exception` while the store was down. The fallback value was saved and restored
from then on.

**Cause.** The store marks work as volatile when it raises into a recording thread, but variables are loaded with recording suspended.

**Fix.** Any exception that leaves the loading of variables, a deferred import or a replay is recorded as a fault of the running cell
(`record_engine_errors`).

**Test.** `test_cell_that_catches_the_failure_of_a_load_is_not_saved` in `tests/notebook/test_hidden_faults.py`.

**Cost.** None expected; not measured.
