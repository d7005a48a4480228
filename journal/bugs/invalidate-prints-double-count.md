# Open: `invalidate` can print twice the count of task results

**Found by** an independent test of the fixes. The cause is not recorded, and no test shows it.

**Cost.** There is no fix yet.
