# `--from-cell` failed on a checkpoint of 0.2.0 with `%autoreload`

**Found by** the independent test of the operator's tools.

**Symptom.** "Cell 1 cannot be replayed, because it changes a library differently each time".

**Cause.** The two releases give other digests for the same change to the shell's settings.

**Fix.** That digest is not compared for a record of an earlier release, unless the replay also changed a module of the standard library.

**Test.** `tests/compatibility/regressions/autoreload_prevents_continuing_after_upgrade.py`.

**Cost.** Such a replay is trusted to give the shell, the loggers and the interpreter the same settings again.
