# A replay's `fchmod` and `fchown` changed the real file

**Found by** a review of replay isolation.

**Trigger.** A replayed cell changes the mode, owner or extended attributes of an existing entry through a descriptor.

**Effect.** A later change was overwritten.

**Cause.** These calls were not intercepted, nor was `removexattr`.

**Fix.** They are intercepted. In a replay they succeed without effect on an unstaged entry, as those with a descriptor do under
`verify`.

**Test.** `test_replay_keeps_the_times_and_mode_of_a_real_entry` in `tests/notebook/test_replay_isolation.py`, for `fchmod`.

**Cost.** One round trip to the supervisor for each such call.
