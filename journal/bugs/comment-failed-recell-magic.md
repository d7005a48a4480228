# A comment after a `%recell` command gave a traceback

**Found by** the independent test of Jupyter.

**Symptom.** `%recell restore NAME 8  # comment` raised ValueError.

**Cause.** The magic split its comment into words.

**Fix.** Comments are dropped.

**Test.** The test of a notebook that starts with `%recell restore`, in `tests/notebook/test_kernel_checkpoints.py`.

**Cost.** None is recorded.
