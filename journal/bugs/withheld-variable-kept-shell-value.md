# A partner's run used the shell's value of a variable that the notebook sets

**Found by** the independent test of bundles, as a regression of an unreleased fix.

**Cause.** Restoring a cell without the value left the initial one, and only an unset variable failed its readers.

**Fix.** The variable is unset unless it has the author's digest, or is a session variable.

**Test.** `tests/bundle/regressions/withheld_variable_keeps_shell_value.py`.

**Cost.** A partner's own credential must be in the file that the cell reads, not in the shell.
