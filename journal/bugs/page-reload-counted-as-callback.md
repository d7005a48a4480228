# A page reload counted as a callback

**Found by** the independent test of the kernel's fixes.

**Symptom.** Saved cells executed after a reload.

**Cause.** Any comm message counted as a callback.

**Fix.** Only comm messages with a handler count.

**Test.** `tests/notebook/regressions/page_reload_changes_unsaved_variable.py`.

**Cost.** None is recorded.
