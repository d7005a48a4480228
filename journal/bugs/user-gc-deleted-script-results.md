# Any user's `gc` deleted the results of everyone's scripts

**Found by** the independent test of documented limits.

**How it showed.** The manual's first example, `gc --keep-unused 0s`, deleted what a colleague's script had saved seconds before. `--keep-unused 6M` meant six minutes.

**Cause.** The minimum retention was 0 by default, and an unreferenced result has no owner. Units ignored case.

**Fix.** It is 14 days, like the default retention, also for the cycle that a nearly full disk starts. A record of an earlier release with 0 counts as
unset, because those saved their default with every quota. Both options refuse `M`.

A minimum of 1 or 3 days would have left the full disk its automatic remedy, but would still let one user, or one full disk, end another's results before the documented 14 days.

**Tests.** `user_gc_deletes_colleagues_script_results.py`, `test_scheduled_cycle_shortens_retention_only_on_a_full_disk` and two tests in `tests/gc/test_limits.py`.
The simulated clusters and the promise check now set the minimum to 0. Otherwise their users' cycles would delete nothing, and the tests would pass for no reason.

**Cost.** A nearly full cluster refuses new work until an administrator runs `gc` with a shorter retention or lowers the minimum.

**What remains.** A script's results and pickles still expire after 14 days without a use. The store gets the same requests from a script whose pickle exists and
from one whose pickle was deleted, so [no rule can separate them](ref-in-pickled-bytes.md).
