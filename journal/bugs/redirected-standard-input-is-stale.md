# A redirected file was read through `/dev/stdin` unnoticed

**Found by** the independent test of notebooks.

**Trigger.** `tail /dev/stdin` or polars read the file of `recell run < january.csv`.

**Cause.** A read was detected by the offset of descriptor 0, which a new open does not move.

**Fix.** inotify watches a redirected file as it does a pipe, and also for opens, because mapping is no access. A cell that opens
the same file by its name is therefore volatile too, as is all work when no watch is available.

**Test.** `tests/tracing/regressions/redirected_standard_input_is_stale.py`.
