# A lookup in `sys.modules` by a library's dependency was missed

**Found by** the review of the manual's limits.

**Trigger.** A cell calls a library whose dependency takes another library from `sys.modules`, which a restored cell had
changed.

**Effect.** The cell saw that library without the change.

**Cause.** Only the source of the libraries that the cell names was searched.

**Fix.** The search follows the requirements of unaudited packages, and the unconditional imports of their top-level modules.

**Test.** `dependency_looks_up_module` in `tests/reruns/cases/hidden_state.toml`.

**Cost.** Of 157 unaudited packages in the full test environment, 35 instead of 15 make a cell use every imported library.
