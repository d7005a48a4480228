# An excluded output or module read as absent

**Found by** the independent test of bundles.

**How it showed.** A partner's edit skipped an excluded correction file, and read excluded chunks as zeros. An unedited run took
the fallback for an excluded module.

**Cause.** The writer's observation that the path was absent excused the same probe in every cell. An excluded module left no
record.

**Fix.** The layout lists every withheld path. The author's own observations of their absence are marked, and only those pass.
Deciding by the cell's position was rejected, because an edited notebook has other positions and a task has none.

**Test.** `omitted_output_reads_as_absent.py` and `excluded_module_changes_partner_result.py`.
