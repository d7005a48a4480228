# A partner's program ran without a withheld environment variable

**Found by** the independent test of bundles, as a regression of an unreleased fix.

**Symptom.** An edited shell command succeeded with the variable unset.

**Cause.** The check of a cell saw only the variables that Python had read.

**Fix.** It also sees those that count as inputs of the cell's programs.

**Test.** `tests/bundle/regressions/subprocess_misses_withheld_variable.py`.

**Cost.** A partner's cell fails if a withheld variable counts as an input of its program, until they set it.
