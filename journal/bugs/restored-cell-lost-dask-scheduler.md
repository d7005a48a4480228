# A restored cell lost its choice of Dask's scheduler

**Found by.** The independent test of the operator's tools.

**Symptom.** Below a restored `dask.config.set(scheduler="synchronous")`, an edited cell ran its graph on the workers, and lost
its changes to notebook variables. An edit of the scheduler's name executed no later cell.

**Cause.** `scheduler` was no option at all. That kept it from tasks, but also from the cell's record.

**Fix.** It is an option that cells save and tasks do not adopt, like the shuffle method.

**Test.** `tests/dask_integration/test_scheduler_setting.py`.

**Cost.** An edit of the scheduler executes the cells that read it. A cell that sets one that cannot be saved, such as a
`ThreadPoolExecutor`, runs every time; later cells are still restored. So does one that sets [`pool`](restored-cell-loses-dask-pool.md).

A second Run All in one kernel now executes the cell that selects the scheduler, and the Dask cells above it, so it fails for a partner
without their inputs. The independent test of this fix found that. `dask.config.set` reads the previous value, which it keeps in order
to undo the change, and the cells above do run with another scheduler the second time. No fix was built: dropping the read would not help
those cells, and the object that `set` returns does depend on it. This fix stays, because the old bug was a wrong answer.
`tests/known_bugs/scripts/bundle/scheduler_setting_fails_second_run_all.py` shows the cost, also with `--later`, and is expected to fail.
