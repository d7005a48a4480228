# The calls of a stochastic chain shared samples

**Found by** the independent test of Dask.

**Trigger.** One graph applied a random function 200 times in a row. Once a step returned its input, every later step
reused that result.

**Cause.** Equal calls were ranked only within a batch, and each depth of a graph is a batch.

**Fix.** One `SampleSequence` ranks all batches of a function in a cell, in the order of submission.

**Test.** `tests/dask_integration/test_distinct_samples.py`.

**Cost.** A random result waits until the earlier calls of its function have their inputs.
