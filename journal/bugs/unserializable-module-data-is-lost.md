# A restored cell lost the connection that it had stored in a local module

**Found by** a test of the fix for long loops.

**Trigger.** `archive.connect()` assigns a connection to a global of the local module, and a later cell is edited.

**Effect.** The global was `None` again, or a table lacked its entry.

**Cause.** Module data that could not be serialized was left out of the state, as if the import had created it.

**Fix.** It is left out only while it equals what the import created, with locks and the like compared by id.
 Any other is an unsaved variable, whose cells are
replayed.

**Test.** `connection_is_assigned_after_import` and `generator_is_added_to_table` in
`tests/reruns/cases/nested_module_state.toml`.

**Cost.** Each later cell that uses the module is in that lineage.
