# A nested call of a script's task had another result than the script's own call

**Found by** an independent test of release 2bb6ceb4.

**Trigger.** A script's task calls a function of a module that the script imports. Both the script and other tasks submit it.

**Effect.** Some parents executed the call again, and got another sample. With a docstring, all did.

**Cause.** A script's code is normalized without its import statements, which change the bytecode. A worker that had to normalize the code again took the file for a module.

**Fix.** The sidecar names the sources that were a script.

**Test.** `tests/execution/regressions/nested_call_of_script_has_two_results.py`.

**Still open.** A task that is passed as an argument has no sidecar, so a worker cannot omit its docstring or the unused entries of its globals (`--argument`).
No fix was attempted: an argument's bytes are its identity, so its source would have to travel beside it.
