# A task that parsed the command line got the defaults

**Found by** the independent test of clients.

**Trigger.** A task of a script calls `parse_known_args`.

**Effect.** It ignored the options, and was reused after they changed.

**Cause.** A task process kept the `sys.argv` of its fork server.

**Fix.** The client's arguments travel in its view. A task's `sys.argv` is a list that records each read beyond the program
name, like that of an environment variable.

**Test.** `tests/execution/test_script_arguments.py`.

**Cost.** A task that starts a `spawn` pool depends on the arguments too, because multiprocessing passes them on.
