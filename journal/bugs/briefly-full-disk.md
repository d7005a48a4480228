# A disk that was full only briefly went unnoticed

**Found by.** The review of the known limits.

**Symptom.** A cell that ignored a short write and freed space within 20 ms was saved with its truncated output.

**Cause.** Writes are not intercepted, and the free space was sampled only by time and before the deletion of a tracked file.

**Fix.** A local disk is also sampled before every call with which the cell or its programs can free space by path, tracked or not.
It remains [a limit](../limits-of-observation.md) if an unrelated process frees the space, or the last descriptor of a deleted file is closed. No sampling closes
that window, and a seccomp notification does not carry the result of `write`.

**Test.** `test_cell_is_volatile_if_it_freed_its_full_disk_at_once` in `tests/outputs/test_staging_space.py`.

**Cost.** One `statvfs` for each deletion, rename and truncation of a cell that has written a file.

**Since then.** An `ENOSPC` or `EDQUOT` that Python code catches is [seen directly](../interrupted-work.md). A file that has reached `ulimit -f` makes its work volatile too.

What remains is native code or a program that ignores such an error. Its file and the disk can afterwards be exactly as after a shorter, successful write, so no examination
can tell. Only the results of the calls can, and seccomp reports none: the supervisor would have to make each write itself, or trace its exit. An intercepted call costs
21 µs, or 115 µs under ptrace, and a write of 4 KiB took 3.7 to 4.3 µs (three runs, shared machine). That was not built.
`test_cell_is_volatile_if_a_program_ignored_a_refused_allocation` is an expected failure.
