# A restored cell lost its choice of Dask's scheduler

**Found by.** The independent test of the operator's tools.

**Symptom.** Below a restored `dask.config.set(scheduler="synchronous")`, an edited cell ran its graph on the workers, and lost
its changes to notebook variables. An edit of the scheduler's name executed no later cell.

**Cause.** `scheduler` was no option at all. That kept it from tasks, but also from the cell's record.

**Fix.** It is an option that cells save and tasks do not adopt, like the shuffle method.

**Test.** `tests/dask_integration/test_scheduler_setting.py`.

**Cost.** An edit of the scheduler executes the cells that read it. A cell that sets one that cannot be saved, such as a
`ThreadPoolExecutor`, runs every time; later cells are still restored. So does one that sets [`pool`](restored-cell-loses-dask-pool.md).

**Second Run All.** The independent test of this fix found that a second Run All in one kernel executed the cell that selects the scheduler,
and the Dask cells above it, so it failed for a partner without their inputs. `dask.config.set` reads the previous value, in order to undo the change.

That value can matter only through the object that `set` returns. So the read now counts only if the object's undo record is accessed, as by `with`,
or if the object outlives the cell. A later read of the replaced option gets the cell's own value, and is no input either. This holds for top-level keys
that user code replaces. Ignoring reads of every assigned option was written first, and dropped on reading the task runner: it adopts the client's options
by assigning them, so tasks would have lost their dependencies. `tests/bundle/regressions/own_scheduler_setting_fails_second_run_all.py` has the fixed case.

**Still open.** The cells above do run with another scheduler the second time, and a scheduler can change a result, as this bug showed.
`tests/known_bugs/scripts/bundle/scheduler_setting_fails_second_run_all.py` is expected to fail.
