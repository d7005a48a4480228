# Review of the speed work after e99de91

Several changes traded a simple order of operations for speed. A model that wrote none of them read their diffs, and then ran
notebooks through `recell run` and the kernel. It compared them with plain IPython, Dask's synchronous scheduler or known values.
The machine had 32 cores and a load of 40 to 120.

| Change | Tried | Faults | Fixed |
| --- | --- | --- | --- |
| Executing during the check of inputs | 77 notebooks: files, logs, C streams, SQLite, Zarr, programs, pools, threads, timers, interrupts, a racing colleague, GC | 8 | 7 |
| Imports during the check | 8 notebooks whose inputs set a variable that a library reads at import | 0 | |
| Columns of `open_mfdataset` | 30 sets of arguments, with encodings, warnings and errors; 6 edits | 0 | |
| Tiles and repeated subtrees | 3,169 random reductions, bit for bit, with 5,426 repeated subtrees; 14 xarray analyses in 4 runs | 0 | |
| Chains of summaries | 173 runs of 8 notebooks, with changed and reverted files, edits and GC; half of the notebooks on a network mount | 0 | |
| Sealed blobs | Each of the 3,616 single-bit changes of one message | 0 | |
| Proxy queues | 3 clients race for 1,200 tasks, in 4 runs: no fault, or a killed proxy, a paused proxy, a client that exits | 0 | |
| Paced commits, log of rebound names | 4 endings of a kernel after 260 cells; 23 ways to change a variable | 0 | |
| Replays in a running cell | 27 notebooks | 3 | 3 |
| Preloaded libraries | 7 configurations of a second user | 0 new | |
| All | 180 edits of `tests.fuzzing.campaign --opaque`, seeds 91000 to 91014 and 92000 to 92009; 9 of 248 executions were needless | 0 | |

One changed file reran a user function only on that file's blocks, and a changed selection reran it on none. The paused proxy cost 7
duplicate executions and the other runs none. The workers' block cache was active in the xarray notebooks, but its hits were not counted.

## Faults

| Fault | Fix |
| --- | --- |
| A failed speculation saved a cell that had read a changed file through a reopened handle or a replayed generator. When the file changed back, that cell was restored. | ccc89b5 |
| A held write made another thread's timeout expire, although no input had changed. | ccc89b5 |
| A thread that outlived its cell printed outdated values. | ccc89b5 |
| Timers and resource limits survived the restart. A timer ended the new process by SIGALRM. | ccc89b5 |
| After ccc89b5, a speculative cell was committed only when the next cell ended. | d4a3111 |
| A speculative task wrote an outdated value to a log that a preloaded library had opened at import. | A process with a named file open for writing runs no speculative task |
| A failed speculation consumed data of a named pipe, so the restarted run read other data. | Opening a pipe waits |
| The wait for the check counts on the cell's own clock. | None |
| A replay ran under the interrupted cell's `decimal.localcontext` or `mock.patch`, and gave other values. | 157e765, d6f804e |
| A replay's text, warnings and displays went into the interrupted cell's captures. | 157e765 |
| A library reached through `import_module` or `sys.modules` was not replayed. | 157e765 |

The first was the worst, and the run that caused it printed the right answer. Only a third run, with the file reverted, showed it. A test
of work that is discarded must also check what that work saved.

The unfixed fault makes `asyncio.wait_for` around a write expire, and a loop with a time budget take fewer steps, as a stalled disk
would. Repeating a cell that raised after its wait is unsafe, because its writes have happened by then. Restarting in place of each
long wait would check the inputs twice for every edit that saves a figure.

## Seen and left

- A task ignores the `matplotlibrc` of the notebook's directory if only the task imports matplotlib, and ignores `FSSPEC_*` variables if
  its worker preloaded fsspec. Version 0.1.0 does both too. Options reach a task as the client's differences from the defaults, so the first
  needs an import in the client that the notebook never made. The second needs separate fork servers by session variables, which differ
  between all logins. Both are in [the limits](../docs/tasks.md#limits). Testing a workaround found a third case, which is fixed: after a
  *restored* `import matplotlib`, the first task ignored the file, because its options were captured before its globals triggered the import.
- A task that imports a local `statistics.py` by `import_module` fails, with a clear error, if its worker has loaded the standard module.
  With shared preloading, one task of any user is enough for that.
- A kernel refuses a replay under `mock.patch`, and that of a cell that recreates a directory. Both errors name the cause.

## Changed tests

Commit 5cf5272 replaced the test of an absent bundle ([the diagnosis](intermittent-tests.md)). In 2 of the 6 executions below, the old test timed out
before its start marker, which is the diagnosed failure and near the predicted 26%. The new one passed all 5 variants without a defect.

| Seeded defect | Old variants that detect it | New variants |
| --- | --- | --- |
| An unreadable bundle gives misses, to reads and to existence checks | 2 of 2 | 5 of 5 |
| Only to existence checks | 1; the other timed out | The 2 that read in a task |
| `Lineage.recover_results` does not ask the bundle again | 0; one timed out | 0 |

So the replacement is at least as strict. The changes to `tests/promises` add variants and report background errors, and keep every limit.

One check became weaker. Commit bdb48ab took polars out of `caches_of_sympy_astropy_and_polars`, because polars is no longer audited.
Editing a cell that uses polars now reruns a later, independent and expensive cell that also uses it. The answers are right, and
docs/reruns.md states the rule.
