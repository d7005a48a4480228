# Dask calls lost updates made under a lock

Found by the independent test of Dask.

**Symptom.** Sixteen delayed calls updated one file under a `SerializableLock` or `flock`. Most updates were lost, and
the run succeeded.

**Cause.** Each task had its own copy of the lock and staged its own version of the file. Only an unserializable lock
kept a call in the kernel.

**Fix.** A task observes the acquisition (`local/process_resources.py`). Without a `Client` it stops there, before the
protected update, and the kernel makes the call. Acquisitions by Dask, xarray and rioxarray themselves are exempt.
Refusing every constant that holds a lock was rejected, because each netCDF read holds one.

**Test.** `test_updates_under_a_lock_are_all_kept` in `tests/dask_integration/test_process_local_state.py`.

**Cost.** Calls that lock, also through a library, run in one thread without task reuse. Task processes have one more
audit hook. Not measured.
