# An unrelated directory beside an import failed the partner's run

**Found by** the independent test of bundles, as a regression of an unreleased fix.

**Cause.** A cell with an input such as `/home/alice/data/a.txt` executed wherever a separate `../data` existed.

**Fix.** An import ignores that directory while it has nothing that the author's run looked for. Whether the path was a literal
or derived, the input is then absent, and so assumed.

**Test.** `tests/bundle/regressions/unrelated_directory_fails_partner_run.py`.

**Cost.** An import looks in that directory for each path that the author's run used; not measured.
