# A script's choice of the newest file was stale

**Found by** the independent test of the known limits.

**Trigger.** `!python latest.py` picked a file by `os.path.getmtime`, and another file was then written again with the same content.

**Effect.** The cell was restored with the old choice.

**Cause.** File times counted only for a list of commands.

**Fix.** They also count if an argument or a script names `mtime`, `ctime` or a shell's `-nt` test. A `stat` call does not show which fields
its caller uses, so a compiled program or an installed library that compares times is still missed. Counting times for every subprocess
would rerun all of them in each copy of a project.

**Test.** `tests/reruns/cases/indirect_inputs.toml`.

**Cost.** Such a script reruns after a `touch`, and in a colleague's copy.
