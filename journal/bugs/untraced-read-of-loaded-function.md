# A value from `load_checkpoint` missed a file that native code or another process opened

**Trigger.** A loaded, never computed function opened `f"count{index}.txt"` through a C library, a subprocess or the `processes`
scheduler. After the file changed, `compute()` under Dask's own schedulers returned the new content without an error.

**Cause.** Only the `open` audit event of the calling process observed those tasks.

**Fix.** A graph with a loaded user function that may open files runs on recell's workers, whose tracer sees every read. A warning says so if
another scheduler was selected. `distributed.Client.compute` and `persist` refuse it, because they must return that client's futures.

| Rejected, without building it | Defect |
| --- | --- |
| Trace Dask's threads | A seccomp filter and the hooks would stay in the caller's script for good, and Dask's worker processes are not its children. |
| Compute once on each scheduler | It repeats the effects of the functions that the caller added. |

**Wrong guess.** Translating the graph to find the function also loaded the layers that saved blocks replace, which failed for a partner without
the inputs. The materialized graph omits them.

**Test.** `test_computed_path_that_native_code_or_another_process_opens_is_checked`.

**Cost.** A graph with a loaded user function is optimized twice; not measured.
