# A change to an unrelated file refuses a loaded array

**Found by** the independent test of the kernel.

**Trigger.** A CSV file that one Dask cell read gains a row. Values from `load_checkpoint` that apply a user function to
other data raise `InputChangedError`.

**Cause.** Nothing shows which files a user function will open, so every file of every Dask cell is compared.

**Fix.** A formula opens no file, and is exempt.

**Test.** `tests/dask_integration/regressions/checkpoint_refuses_array_after_unrelated_change.py`.

**Later fixed** by [checking observed reads](../observed-lazy-reads.md). Any other function was still refused where its blocks are not saved. Comparing only the cells that share
variables with the value would narrow that, and was not attempted. The refusal replaces a silent wrong answer.

**Cost.** The exemption adds no rerun or refusal, and other user functions are refused as before.
