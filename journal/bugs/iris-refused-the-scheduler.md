# Saving a lazy iris cube failed

**Found by** the independent test of a scientist's workflow.

**Trigger.** `iris.save` raised "Dask default scheduler for arrays is unrecognised".

**Cause.** iris chooses its write lock by comparing the scheduler with Dask's own.

**Fix.** That check sees the threaded scheduler, because the writes run in the kernel.

**Test.** `test_library_that_accepts_only_known_schedulers_sees_threads`, with a stand-in module. iris itself was run by
hand, with and without a `Client` and `compute=False`.

**Cost.** The writes of `iris.save` run in the kernel, not on workers; not measured.
