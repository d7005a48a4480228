# A dataframe from `load_checkpoint` read a file that changed after the load

**Found by** the review of the fix for changed inputs.

**Trigger.** A script loaded a dataframe, a bag or a delayed call, its input file was rewritten, and the script then computed.

**Effect.** The result came from the new file, without an error.

**Cause.** The files were compared only when the value loaded. Its readers hold nothing but a path.

**Fix.** `client/dask/loaded_graphs.py` remembers the loaded expression or output layer by identity. Each computation starts
with `Expr.simplify`, which repeats the check for the loaded parts of its graph.

**Cost.** Each such computation examines the files that the run's Dask cells read. Dask makes equal expressions one object, so
a newly built dataframe that equals a live loaded one is checked like it.

**Test.** `test_file_that_changes_after_the_load_is_refused_at_the_computation` in `tests/dask_integration/test_bound_inputs.py`.

**Later.** Optimized copies are [checked too](optimized-dataframe-read-later-change.md).

## A change during the computation

Repeating the comparison of digests afterwards would miss a file that is rewritten with the same content, and that a task read when it was half
written. So `compute` and `persist` compare the inode, size and times of the inputs before and after. The hook is the `repack` function that both get
from `unpack_collections`, since a script may have imported them before the load. A call that returns futures waits for them first, but only if its
graph has a loaded part. At first `distributed.Client` waited too, which left an asynchronous one unchecked, and hung a `compute` that precedes `cluster.scale`.
Its futures are now checked on its event loop when they finish, and before every gather, since any result may derive from them. An unrelated gather can thus get the error.
An independent test found that `as_completed(with_results=True)` then hung, because its callback expects no exception from the gather. The future now gets the error as its state.
A gather also checks the computations that were watched when it began, since a concurrent one may report and discard them.

The test of futures showed a further gap: `delayed(function)(bag)` holds an optimized copy of the bag, which had lost its checks. It now inherits them.

The cost is two more `stat` calls for each input and computation, and that `compute` of recell's `Client` blocks for such a value.

## A file that the run never read

It has no recorded content, so it gets the rule of an unread Zarr chunk: its change time must precede the commit. The question was which files those are.

| Candidates | Outcome |
| --- | --- |
| The files that the run's Dask cells probed | Failed both ways. `read_text` of one path makes no system call, and a glob probes every entry of its directory, the notebook included. |
| The `OpenFile` objects that the search for a variable's references finds | Found none, because that search has a bounded depth. |
| Every string in the graph that names a file | Not built. The output path of a delayed write would refuse its second computation. |
| Each `OpenFile` for reading in Dask's own objects, and each string there that the run probed as a file | Chosen. It covers text, CSV and Parquet partitions, for one walk over the graph when it loads. |

An independent test found two false refusals, where 0.3.0 was right. After `chmod -R` or a copy that keeps times, a dataframe over 300 CSV files failed. Once it was
loaded, so did an unrelated Parquet dataframe and a list of delayed calls, because the unread files belonged to the checkpoint. They now belong to the value that names them,
and one of the recorded size needs only an old modification time. The price is that an older file of that size can replace it unnoticed; the result is then that of a new run.
That is an expected failure now (8 instead of a refusal). The saved state has no time or inode to tell it from a copy, and a revert would refuse the commoner `chmod -R` again.
In that test (one run each, shared machine), loading a bag of 200,000 dictionaries took 1.72 s of CPU against 0.78 s with 0.3.0, and 50 computations of one partition 1.24 s against 0.48 s.

Two limits remain. A path that only a user function opens leaves no trace in a run that never called it, and may as well be an output. The times of an
import's site say nothing, so only a recorded size is compared there.
