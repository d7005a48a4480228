# After a killed index conversion, 0.3.0 discarded every entry

**Found by** the independent test of upgrades, with a signal between two system calls.

**Cause.** The conversion unlinked `data.mdb`, verified the new index, and only then created the directory of that name at which 0.3.0 fails.

**Fix.** A symbolic link to an empty directory replaces the file in one rename. A directory cannot replace a file, and `RENAME_EXCHANGE` exists only on Linux.
A link to `.` was rejected: programs that follow links would copy the index without end.

**Test.** `test_store_is_whole_after_a_crash_at_each_step_of_its_migration` requires the name at every step. The original script, with 0.3.0 itself, passed too.
