# Random calls that `submit` or `map` distinguish by `key` all get one sample

**Found by** an independent test of Dask and pandas values.

**Trigger.** `client.submit(simulate, key=f"member-{index}")` for four ensemble members. Dask executes four tasks. recell executes one, so the
ensemble has no spread. It prints a notice about identical calls. The control passes the index as an argument.

**Cause.** `_create_task` in client/dask/attached_client.py drops `key` as a scheduling hint, although in Dask it is the task's identity. The sample
counts of graphs do not apply to `submit` and `map`.

**Fix.** `key` is part of the task's identity. A key that changes in each run, such as a UUID, therefore prevents reuse.

**Test.** `tests/dask_integration/test_distinct_samples.py`.

**Cost.** Equal calls with different keys all execute, and none is reused if its key changes between runs.
