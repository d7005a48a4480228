# A colleague's `invalidate` silently removes all task results from an export that is in progress

**Found by** an independent test of the cluster under faults.

**Trigger.** An export is killed while it writes packs. A colleague invalidates an equal cell of another notebook. The resumed export exits with 0 and
no warning. The partner restores the author's cell, and an edit that calls the same tasks gets other values, so one run mixes two results of each
task. An export begun after `invalidate` uses the same code.

**Cause.** `Selection._find_entries` takes task entries from the present index instead of the pinned checkpoint, and drops the absent ones without
counting them. The cell that used them is still exported as reusable.

**Fix and test.** See [export-keeps-cell-of-invalidated-tasks](export-keeps-cell-of-invalidated-tasks.md).
