# A cell that acquires a `distributed.Lock` is restored without the lock

**Found by** an independent test of Dask and pandas values.

**Trigger.** One cell calls `lock.acquire()`, and a later cell does the protected work and releases the lock. After an edit of the later cell, its
work runs without the lock, and `release` fails in every run. The control has no edit.

**Cause.** client/dask/locks.py declares `Semaphore` immutable and omits its leases from the pickle. A cell that ends while it holds a lease is not
marked as volatile.

**Fix.** A cell that ends with another set of leases than it began with is volatile.

**Test.** `tests/reruns/cases/dask_inputs.toml`.

**Cost.** A cell that acquires or releases a lock for another cell runs every time.
