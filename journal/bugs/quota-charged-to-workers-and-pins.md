# A quota failed colleagues' tasks, and counted runs that their user had deleted

**Found by** the independent tests of storage and of the operator's tools.

**How it showed.** When the owner of a worker went over the quota, everyone's results of 1 MiB failed on that worker. A kernel's pin kept a deleted notebook in the quota for 14 days.
A script got `ClusterError` instead of `QuotaExceededError`.

**Cause.** Uploads were judged by the connection's credential. Usage counted the runs of pins. No client imported the error's module.

**Fix.** The uploads of workers and tasks say that they are for a task, which was checked when it was submitted. Usage counts only unpruned runs. The class is in `formats/errors.py`.

**Tests.** `quota_of_worker_owner_fails_tasks.py`, `quota_error_has_another_type.py` and `test_kernel_pins_and_abandoned_sessions_expire`.

**Cost.** A modified client can claim that flag, as it already could for a nested submission. What only a pin keeps counts for nobody.
