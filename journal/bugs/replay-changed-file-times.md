# A replay changed the times and mode of real files

**Found by** a review of replay isolation.

**Trigger.** A cell calls `os.utime`, `Path.touch` or `os.chmod` on an existing entry, and is replayed after an edit of a later cell.

**Effect.** Later changes of the times or mode were overwritten.

**Cause.** These calls were staged only for files that the replay had written.

**Fix.** A replay's changes of times, mode, owner and extended attributes of an unstaged entry succeed without effect.

**Test.** `test_replay_keeps_the_times_and_mode_of_a_real_entry` in `tests/notebook/test_replay_isolation.py`.

**Cost.** A replayed cell that reads these attributes back sees the real entry's, not those that it set.
