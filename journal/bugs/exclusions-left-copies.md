# Exclusions left copies in the bundle

**Found by** the independent test of bundles.

**How it showed.** A bundle held an excluded variable as a task result, the lines of an excluded log, and a password from a
Jupyter cell's earlier source.

**Cause.** Exclusion covered the variable's group and the file's write only.

**Fix.** A cell that writes an excluded variable or file loses its task tree, which also removes inline results and the
tasks' output. Logged text, replaced sources, and the
previews of parts, earlier groups and guarded files are removed. The warning also searches executed sources and local
modules.

**Tests.** `test_excluded_value_is_not_exported` and `test_replaced_source_of_an_excluded_variable_is_not_exported` search
every decompressed byte for a marker.

**Cost.** An edit of such a cell reruns all its tasks.

**Later.** A task that another cell uses is [removed too](shared-task-exported-excluded-value.md).
