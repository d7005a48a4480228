# `verify` hid a guarded file from its reader

**Found by** the independent test of the fixes of `verify`.

**Trigger.** A cell with `if not exists(f): save(f)` was edited, and the cell that reads the file executed too.

**Effect.** `verify` rejected the correct checkpoint with FileNotFoundError.

**Cause.** Every executed cell that observes the file records it as guarded, and it was hidden before each.

**Fix.** It is hidden only before the first.

**Test.** `tests/verification/regressions/verify_hides_guarded_file_from_its_reader.py`.

**Cost.** No more work: `verify` hides the file once instead of before each such cell.
