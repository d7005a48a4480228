# A task cannot import a local module by name once its worker has loaded a library of that name

**Found by** the independent stress test. This bug is open.

**Trigger.** A task calls `import_module("statistics")` beside a local `statistics.py`, after another client's task made
the worker load the standard module.

**Effect.** The task fails with an error that names both. No wrong result is saved, and an import statement works.

**Cause.** The fork server keeps the standard module for all users.

**Why it is not fixed.** Replacing the module in the task's process is right only if the client has not loaded the
standard one, as a kernel has for many names. Without that knowledge the error would become a wrong answer. The client
would have to send the names that are both local and loaded as libraries, as an input of the task. That was not tried.

**Test.** `stress/known_standard_module_shadows_local_module.py`, which is expected to fail.
