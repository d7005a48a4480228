# Without inotify, piped input counted as unread

**Found by** the design review, and reproduced by the independent test of its leads.

**Symptom.** At the account's limit of inotify instances or watches, `echo 32 | recell run` restored the cell that had read 30.

**Cause.** `StandardInputWatch` suppressed both errors.

**Fix.** Without a watch, a pipe whose writers have closed it is compared by its number of bytes, which is exact. While a writer is open nothing is exact, so each executed cell is volatile, and its reason names the limit and `< /dev/null`.
Making only the cells that start programs volatile would have missed native code.

**Cost.** `ssh host recell run` on a login node whose inotify limit is exhausted saves no cell. Its tasks are saved.

**Test.** `piped_input_is_stale_without_inotify.py`, also with `--slow-writer`.
