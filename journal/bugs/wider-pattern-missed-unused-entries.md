# A wider pattern missed the author's unused entries in five more ways

**Found by** the independent test of bundles.

**How it showed.** A partner widened a pattern, and the run used only the files that the author's run had read.

**Cause.** Unused entries were counted only beside inputs inside the roots, on the exporter's disk. At the partner, a restored
output of the same shape passed for one.

**Fix.** They are also counted in listed directories, in those reached through `..`, and in subdirectories with outputs. Outputs
and extracted files pass for none. A forwarded bundle keeps the first author's counts. A directory that the export does not find
is recorded as unseen, and every wider pattern there fails. Refusing that export was rejected, because a plain export must work
after the inputs are deleted.

**Test.** `wider_pattern_misses_unused_entries.py`.
