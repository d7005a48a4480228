# Did other fixed bugs return in 0.3.0?

One bug that was recorded as fixed, a lookup through a stored `globals()` after a long loop, showed again in 0.3.0. Its regression test had been
adapted from the original script, so all 341 original reproductions of 0.2.0's bugs were run once, unchanged, on 5e4fb11e. The machine was shared,
with a load of 30 to 90 on 32 cores. The controls were not run.

| Outcome | Commands |
| --- | --- |
| Right | 324, and 2 more on a second run. Their nested virtual environment had not found an editable install. |
| Showed a bug that 0.3.0 lists as open | 10 |
| Showed a bug that was recorded as fixed | 2: the lookup above, and a first write that waits 21 s for a stalled disk, whose regression test had stopped timing that write |
| Set-up ended early | 2, because the cluster now waits for an operator after those faults |
| Timed out | 1, twice. Each `stat` takes 0.3 s in it, and the cell reads 101 files in series. With 0.03 s it gave the right answer, in 45 s. |

Both regressions had a test that differed from the original script. A script now moves into the tests with its body unchanged, or its replacement
is seen to fail without the fix.

The 45 s suggest about 13 calls of `stat` for each file that a cell reads. They were not counted.
