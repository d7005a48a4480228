# After `load_dotenv()`, a task's import failed if it used a loaded module

**Found by** the independent test of the fixes to replays and tasks.

**Symptom.** `settings.py` reads the variable and imports `config`, which a cell has loaded. The task failed with "would lose changes to config".

**Cause.** A repeated import executed every local module from its file.

**Fix.** It gets the snapshots of the modules that the client loaded (`tracing/environment/loaded_modules.py`).

**Test.** `test_repeated_import_uses_the_loaded_modules_of_its_package` in `tests/execution/test_task_imports.py`.

**Cost.** A snapshot's trailer lists the client's local modules.

**Still open.** The task fails if the import changes such a module, or reads a global that was not sent, as `from config import LEVELS` can
(`test_repeated_import_fails_without_the_state_of_a_loaded_module`). Sending those globals would add them to the identity of tasks that never repeat the import.

**Since then** [the import is no longer repeated](../task-imports.md), and the tests named here are replaced by those of its error.
