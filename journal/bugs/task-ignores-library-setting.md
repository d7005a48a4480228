# A task ignored a setting that the notebook assigned in a library

**Found by** the independent test of the known limits.

**Trigger.** `netCDF4.default_fillvals["f4"] = -999` or `pendulum.set_locale("de")`, and a task that used the library.

**Effect.** The task used the default, and an edit of the setting reran nothing.

**Cause.** Only a table of known options was sent to tasks.

**Fix.** The snapshot of a function includes each literal that replaced an attribute or entry of its libraries, as the kernel's watch finds
them. Other changes are still not sent: added entries, replaced functions, the private flags and counters of unaudited packages, and all
changes of a script, which has no watch. Running such tasks in the kernel was rejected, because a cache looks the same, and would make a
whole map serial and volatile.

**Test.** `task_adopts_a_literal_in_a_library` and the two cases after it in `tests/reruns/cases/settings.toml`.

**Cost.** Each submission in a notebook compares the state of the libraries that the function names.

The settings travel in the task group, which is never stored, because one may be an API key. The first version stored them with the function;
the `library_attribute` route in `tests/bundle/test_secrets.py` shows that.
