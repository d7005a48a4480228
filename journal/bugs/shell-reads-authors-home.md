# A colleague's `!cat ~/threshold.txt` is restored with the content of the author's file

**Found by** an independent test of the operator's tools and accounts.

**Trigger.** Two Unix accounts have different files at `~/threshold.txt`, and homes of mode 0755. Each runs a copy of a notebook whose shell command
names that file. With --task, a task runs the command.

**Effect.** Bob's cell is restored with Alice's value, without a notice.

**Cause.** tracing/environment/programs.py drops HOME as a session variable of a subprocess. The recorded input is Alice's absolute path, which Bob
can read and finds unchanged.

**Fix and test.** See [subprocess-variable-is-missed](subprocess-variable-is-missed.md).
