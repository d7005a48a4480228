# `gc` and thin bundles dropped pickled values

**Found by** the independent tests of storage and of bundles. The independent test of the first fix found the four faults below.

**How it showed.** A task pickled a `recell.File` that it had received, and `gc` deleted the content. A thin bundle lacked every pickled value.
A script's pickled Ref expired 14 days after it was written, although it had been read seconds before.

**Cause.** Work retained only what it had created, and assumed that anything else stays with its creator. A read recorded no use.

**Fix.** Work retains every stored value that another pickler reduces, in one table that it publishes when it ends. A thin bundle includes that table's results, and
`invalidate` skips it. A process confirms all that it has unpickled at its next read or submission, so unpickling still needs no cluster.

Linking the values from the task tree would need no index entries. I rejected it by reasoning: an export would include the value of an excluded variable.

| The first version | Now |
| --- | --- |
| A task started a session to retain a value: 80 ms instead of 1 ms. | It publishes through its worker. 150 such tasks took 0.4 s (one run, shared machine). |
| A forked child made its cell volatile, unless the Ref came from a pickle, which I took for a pool's argument. One from a file was lost. | Every descendant [reports](gc-deleted-tasks-of-subprocesses.md) what it pickles. |
| A cell that pickled a thin bundle's omitted result was only volatile. | It recomputes the result. It is volatile if nothing can. |
| A thin bundle grew from 39 kB to 9.8 MB when Refs passed through a pool or `dask.delayed(pure=True)`. | Copies, Dask's tokens and messages of `multiprocessing` retain nothing. |

**Tests.** `tests/gc/test_pickled_values.py`, `gc_deletes_pickled_ref_that_is_in_use.py`, `gc_deletes_value_that_a_child_pickled_again.py` and
`partner_pickles_omitted_results.py`.

**Cost.** Any other pickle of a Ref, such as joblib's for its workers, keeps the value and adds it to a thin bundle. The first read of an unpickled Ref
confirms every blob of the values that were unpickled with it.
