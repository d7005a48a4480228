# One long run and a failover stopped GC

**Found by** the promise check on several machines, which reclaimed nothing after a store node had failed. It was then documented as a limit.

**How it showed.** While a session from before a failover stayed open, `gc` deleted nothing from the partitions that had moved, nor anything that their entries referenced.

**Cause.** Only the primary had the stamps, so its successor had to count every object as used by the open sessions.

**Fix.** [Backups receive the stamps, and a new replica copies them](../replicated-stamps.md).

**Test.** `tests/gc/test_long_sessions.py`, and four races in `tests/gc/test_guards.py`.

On real processes, a script held 50 of 200 results while all three store nodes were killed and restarted in turn. `gc --keep-unused 0s` reclaimed none before the fix and 150 after it,
and the script read its 50 again. The two randomized tests passed 60 seeds each.

**Cost.** 33 bytes to each backup for each name that a request uses, one more epoch check when an entry is retired or archived, and up to 128 MiB of slots instead of 64.

**Not fixed.** A partition whose replicas all fail at once is kept until the older sessions end (`test_session_from_before_a_power_loss_protects_only_what_it_used`).
