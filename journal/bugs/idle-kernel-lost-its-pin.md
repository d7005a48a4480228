# An idle kernel and a suspended client lost their protection from GC

**Found by** a review of the manual's limits.

**How it showed.** After 14 idle days, `gc` could delete the live Refs of a running kernel. A client that was suspended for 65 s could lose results to any user's `gc`.

**Cause.** A kernel wrote its pin once. A silent session ends, and the retention could be 0.

**Fix.** An idle kernel renews its pin daily, also if its notebook was deleted since. A suspended client's results stay for the
[minimum retention](user-gc-deleted-script-results.md).

**Test.** `test_idle_kernel_renews_its_pin_also_after_the_notebook_is_deleted`.

**What remains.** An administrator's shorter retention still deletes a suspended client's uncommitted results, and its commit then fails and says so. A suspended client and a killed one
send the same messages, none. Any timeout therefore ends some suspended session, and without one a killed client would stop GC for ever.
