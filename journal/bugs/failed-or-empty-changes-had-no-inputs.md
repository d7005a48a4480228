# A `chmod` without effect, a refused rename and a new link missed an input

**Found by** the independent test of the clients.

**Trigger.** `chmod` to the present mode, and a later change of that mode; `RENAME_NOREPLACE` onto an existing file, and a later removal of the
source; `symlink` where a dangling link appears later.

**Effect.** A hit skipped the `chmod`, or hid the error.

**Cause.** The mode and the source were not recorded, and a probe takes a dangling link for absent.

**Fix.** They are inputs, and so is whether the destination of a link is one.

**Test.** `test_state_that_decides_the_outcome_of_a_change_is_an_input` in `tests/tracing/test_name_resolution.py`.

**Cost.** Such work has one more input to check, and executes again when it changes; not measured.
