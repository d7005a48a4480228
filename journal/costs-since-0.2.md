# What the losses since 0.2.0 bought

[Five figures](release-0.4-figures.md#against-020) are worse than in 0.2.0. To test a suspected cause, I disabled it in a copy of the source and measured again.
The versions are 0.2.0 (d3dee00d), 0.3.0 (5e4fb11e) and 0.4.0 (b77165ea). Both older ones used the libraries of 0.3.0. The machine was shared, so CPU times and counts
are more reliable than wall times. Most workloads are smaller than the published ones. Lists of three figures are in the order of the runs.

| Loss | Since | Cause | What it bought | Share that is explained |
| --- | --- | --- | --- | --- |
| T9, first run | 0.4.0 | The anomaly is saved | An edit that starts at saved blocks. On a local disk, that gains nothing. | 90% of the added CPU time |
| T27, cache | 0.3.0 | Mapped inputs are hashed again after the task | No result is saved from a damaged cache file | All of the worker's added CPU time |
| T5 | 0.3.0 | Each cell is saved before the next starts | No cell uses the losing value of a race | About 40% |
| T33, client | Both | Work for each cell, of which two loops cover all earlier cells | Secret URLs stay out of the store; an earlier replay | The loops are half of the added CPU time |
| T33, stores | Mostly 0.4.0 | Twice the requests and durable writes | An old copy of a disk is recognized; one round trip for each cell | Counted, not disabled |
| T1 | Mostly 0.3.0 | **Not found** | Unknown | Two suspects were refuted |

## T9: the saved anomaly

The `anomaly` workload of `benchmarks.xarray_anomaly` over 4 years (379 MB), with 3 stores and 3 workers, alternately. The figures cover `result.values`.
These runs did not compare their answers with Dask's.

| | 0.3.0 | 0.4.0 without `should_save_as_variable` | 0.4.0 |
| --- | --- | --- | --- |
| Stored by the first run, MB per copy | 4 | 4 | 284 |
| First run, CPU s of all processes | 3.3, 3.6, 3.6 | 5.6, 4.3, 4.6 | 13.8, 13.1, 14.8 |
| Medians of stores; workers; task processes | 0.6; 0.5; 2.1 | 1.0; 0.6; 2.5 | 5.4; 4.1; 3.7 |
| Its wall time, s | 0.89, 0.96, 1.03 | 1.78, 1.32, 1.27 | 2.17, 2.00, 2.16 |
| Edit, CPU s | 1.8, 1.9, 2.0 | 2.6, 1.7, 2.2 | 2.2, 2.2, 2.7 |
| Medians of workers; task processes | 0.20; 0.89 | 0.23; 1.05 | 0.74; 0.82 |
| Its wall time, s | 0.65, 0.63, 0.69 | 1.08, 0.62, 0.83 | 0.88, 0.66, 0.79 |

The save costs 9.2 of the 10.2 added CPU seconds. That is 24 s per GB, against 8.8 s for T27's results of 50 MB. The anomaly has 1,461 blocks of one day and 259 KB each;
whether their size explains the rate was not tested. In the edit, the task processes save 0.2 s and the workers spend 0.5 s more, presumably on the two hashes of T27.
The edit's loss is otherwise within the noise at this size.

The [rule](dask-variable-boundaries.md#anomalies-masks-and-core-dimensions) is meant for inputs on a shared file system. Here they are in the page cache, and the planner does not distinguish the two cases.

**Wrong guess.** I first disabled only `combines_input`, which "Save an anomaly or a z-score that a threshold follows" added. The run still stored 267 MB and used 12 to 14 CPU seconds.
The rule for a comparison's operand that follows a transient value then selects 45 of the 48 months. Reverting that commit alone would therefore gain nothing.

## T27: a second hash of each mapped input

`data_path save edit --count 12 --workers 2`, alternately, with every count checked. CPU seconds per GB of the edit:

| | 0.2.0 | 0.3.0 | 0.4.0 | 0.4.0 without `confirm_digests` |
| --- | --- | --- | --- | --- |
| Worker processes | 0.38, 0.32, 0.32 | 0.67, 0.72, 0.65 | 0.68, 0.60, 0.70 | 0.35, 0.35, 0.38 |
| All processes | 0.73, 0.52, 0.57 | 1.03, 1.00, 0.94 | 1.02, 0.95, 1.03 | 0.68, 0.68, 0.70 |

One pass costs 0.33 s per GB, and there are now two. The second is the fix of a [wrong sum that was saved](bugs/damaged-mapped-input.md), so it stays.

## T5: no save in the background

The benchmark's notebook with `RECELL_PRELOAD=off`, alternately. Each figure is a run with 1 GB less a run with empty arrays. Unlike T5, it includes about 0.55 s of computing.

| | 0.2.0 | 0.2.0 without background saves | 0.3.0 | 0.4.0 |
| --- | --- | --- | --- | --- |
| Wall time, s | 1.73, 1.37, 1.69 | 1.80, 1.99, 2.16 | 2.25, 2.18, 2.41 | 2.19, 2.46, 2.74 |
| Client, CPU s | 2.6, 2.2, 2.6 | 1.7, 1.9, 2.0 | 2.2, 2.0, 2.3 | 1.9, 2.1, 2.4 |
| Stores, CPU s | 4.3, 3.9, 4.2 | 3.8, 4.0, 4.1 | 4.0, 4.0, 4.5 | 4.6, 5.0, 5.9 |

0.3.0 uses no more CPU time than 0.2.0, and all versions write 2.0 GB, so its loss is waiting. 0.2.0 uploaded a cell's values while the next cells ran. That was removed, because
[a cell appended a value that then lost its race](bugs/lost-race-doubled-an-append.md). Disabling it costs 0.2.0 0.3 s of the 0.8 s between the medians, and 0.07 to 0.62 s in single rounds.
When it was [built](checkpoint-speed.md), it gained 0.8 s on an idle machine. The stores' further 0.7 to 1.4 CPU seconds in 0.4.0 were not attributed.

## T33: loops over earlier cells, and more work in the stores

`recell run` of 3,000 cells with `RECELL_PRELOAD=off`, less a run of 10. The five versions ran side by side, each with 3 stores. The Jupyter kernel was not profiled. Milliseconds per cell:

| | Wall time | Client, CPU | Stores, CPU |
| --- | --- | --- | --- |
| 0.2.0 | 14.6, 13.4, 11.7 | 8.4, 8.0, 7.3 | 7.4, 7.0, 6.1 |
| 0.3.0 | 20.3, 18.6, 16.1 | 12.5, 12.0, 10.8 | 9.6, 8.8, 7.5 |
| 0.4.0 | 26.2, 23.6, 21.4 | 16.3, 15.3, 14.3 | 16.5, 15.0, 13.3 |
| With the [fix below](#a-fix-that-is-not-applied) | 24.6, 22.2, 20.0 | 14.6, 13.9, 13.0 | 16.5, 14.8, 13.1 |
| Also without earlier cells in `update_url_context` | 22.4, 20.4, 18.2 | 12.3, 11.9, 11.0 | 16.3, 15.0, 13.1 |

**The client.** Two new loops make the run quadratic, and account for all that the client lost since 0.3.0.

- `begin_cell` collects the sources and import inputs of all earlier cells, for 2.0 ms. They decide [how a URL is encrypted](bugs/secret-url-path-was-saved.md).
  Accumulating them with the steps would remove the cost, but has to follow rollbacks. It was not built.
- `select_early_variables` searches all variables for unsaved ones, for 1.4 ms. It serves [the replay before a cell that updates files](going-back.md#ordinary-notebooks-stopped-at-every-edit).

The 4 ms that 0.3.0 added were not divided. In 0.4.0, reading the libraries' [configuration files](bugs/library-configuration-is-missed.md) has 2.5% of the samples that hold the GIL.

**The stores.** Counts per cell over 300 cells, from one run of each version with a counter in the request handler and in `PackWriter`:

| | 0.2.0 | 0.3.0 | 0.4.0 |
| --- | --- | --- | --- |
| All requests that the nodes served | 8.7 | 11.3 | 17.9 |
| `replica.write`, which includes a lookup's epoch check | 4.0 | 5.1 | 9.3 |
| `store.lookup` | 2.0 | 3.0 | 4.8 |
| `store.publish` | 1.7 | 1.6 | 1.6 |
| `store.run_exchange` | | | 1.0 |
| Durable writes | 3.9 | 4.2 | 7.7 |

The CPU time follows the requests, at about 0.8 ms each in every version. By reading the code, two mechanisms add them; neither was disabled.
[Disk marks](bugs/old-store-disk-counts-as-current.md#disk-marks) add a second round of requests and fsyncs to each write, so that a disk restored from a copy cannot lose a confirmed one.
An [exchange](exchanges.md) has a node make the lookups around a publication. That saves a distant client 3 to 6 round trips for each cell, which are nearly free on one machine.

### A fix that is not applied

`select_early_variables` returns nothing unless the cell updated files in its last run, but tests that after the search. Testing it first gives the same result:

```python
record = sequence.previous_records.get(sources[0].digest)
if not (record and record.has_volatile_kind(*_UPDATE_KINDS)):
    return set()
state = sequence.state
unsaved_names = {name for name, item in state.bindings.items() if item.group.variables[name].error}
if not unsaved_names:
    return set()
```

It gains 6% of the wall time and 9 to 11% of the client's CPU time in each round above, and `tests/notebook/test_going_back.py` passes with it. It can load `previous_records` where nothing else does,
but `explain_miss` has loaded them for most executing cells. An edit's round trips were not counted with it. It was found after the source of 0.4.0 was frozen.

## T1: not explained

150,000 no-op tasks on 1 store and 1 worker, with every result checked. The five versions ran side by side. CPU microseconds per task:

| | Task process | Worker | Store | Client |
| --- | --- | --- | --- | --- |
| 0.2.0 | 30.6, 26.8, 31.4 | 5.4, 5.4, 5.6 | 13.3, 13.9, 14.5 | 8.2, 8.3, 8.0 |
| Without the check for state that a task left | 23.6, 21.9, 20.7 | 5.6, 5.3, 4.9 | 13.9, 13.1, 13.8 | 7.6, 8.2, 6.9 |
| 0.4.0 | 43.2, 41.2, 42.9 | 8.5, 8.6, 8.1 | 16.8, 16.0, 16.3 | 10.2, 9.0, 9.1 |
| Without that check | 35.6, 39.9, 38.3 | 8.8, 8.7, 8.5 | 15.3, 15.7, 16.5 | 9.4, 10.0, 9.5 |
| Without the search for [surviving programs](bugs/programs-outlive-their-attempt.md) | 45.2, 44.0, 40.5 | 8.4, 8.7, 8.7 | 15.7, 16.2, 16.3 | 7.9, 9.6, 8.9 |

The task process has 12 of the 19 added microseconds, and 0.3.0 already has that loss. In three alternating maps of 40,000, its task process used 37 to 48 µs, against 21 to 34 for 0.2.0 and 30 to 42 for 0.4.0.
The worker's 3 µs were [partly traced](profiles.md#against-030-on-an-idle-machine) to the table of attempts.

**Wrong guesses.** A sampled profile pointed at the two checks in the table. The first costs no more than in 0.2.0, and removing the second gains nothing measurable. That profile did not pause the process,
and gave one function more samples than its caller, so its stacks are unreliable. The next step is to bisect between 0.2.0 and 0.3.0 by the task process's CPU time, with versions side by side.
