# Leaving an `Executor` did not wait for `map`

**Found by** the independent test of the clients.

**How it showed.** The statement after the `with` block read the old files, if nobody had iterated the results.

**Cause.** `shutdown` knew only the futures of `submit`.

**Fix.** Each map has one pending future, which `shutdown` awaits or cancels.

**Test.** `test_shutdown_awaits_or_cancels_a_map_that_nobody_iterates`.

**Cost.** One check for each task on the callback thread. Not measured.
