# A task received a palette image without its palette

**Found by** the independent test of tasks.

**Trigger.** A Pillow image of mode `P` is an argument.

**Effect.** Its colours were black.

**Cause.** Loading leaves the palette marked as pending. The repair replaced that attribute with the original's, so the
native image never got it.

**Attempts.** Rejecting every repair with an unreadable part would make each opened image an error as a task's result.

**Fix.** Beside native state that cannot be compared, a repair may only add attributes that the copy lacks. A reducer
for Pillow applies the palette on loading.

**Test.** `test_repair_does_not_replace_an_attribute_beside_native_state` and
`test_task_value_keeps_the_palette_of_an_image` in `tests/fingerprint/test_verification.py`.

**Cost.** A library's object that has native state and loads with a different attribute cannot be serialized.
