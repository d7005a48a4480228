# A bundle held deleted source text, and the source of an excluded module

**Found by** the independent test of bundles.

**How it showed.** A password that the author had deleted from a cell or a comment was in the bundle. So was a whole module that
`--exclude-file` named.

**Cause.** A saved function carries the text of its cell or module. That text is part of no identity, so a restored variable keeps
the old one, and no export filter read it.

**Fix.** An export keeps such a text if it equals an exported cell or module. Otherwise it keeps only the top-level statements
that one of those has, without comments. A variable with code of an excluded module is left out, because its bytecode has the
module's constants. See [the gate](../export-gate.md).

**Test.** The `earlier_*` and `*_of_module` cases of `test_canaries.py`, and
`test_partner_reuses_a_task_whose_cell_lost_a_comment`.
