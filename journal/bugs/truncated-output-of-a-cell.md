# A cell's truncated or missing file was saved

**Found by.** The independent test of documented limits.

**Symptom.** `!seq 200000 > file` met a full disk, another program freed space before the cell ended, and later runs restored
the truncated file. Under a quota on the number of files, a cell whose `!cp` had failed was restored without its files.

**Cause.** The tracer does not see the results of system calls, and examined a cell's destination only at the end.

**Fix.** The destination's free space is sampled from the first write, every 20 ms on a local disk and every second on a
shared one. A cell is also volatile if a file or directory that it created is absent although it did not remove it.

**Attempts and alternatives.** Only the result of each `write` would close the remaining window, and that needs a ptrace stop
per call. Lock files and journals made the second rule misfire, so files created by an open for update are exempt. A size
quota that is raised before the cell ends is still missed.

**Test.** `test_cell_is_volatile_if_another_program_freed_its_full_disk` and
`test_cell_is_volatile_if_an_entry_that_it_created_is_absent` in `tests/outputs/test_staging_space.py`.

**Cost.** One `statvfs` per sample. A cell whose file one of its tasks deletes is volatile. The time was not measured.
