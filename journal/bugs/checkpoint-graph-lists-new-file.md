# A lazy value from `load_checkpoint` saw a file that was new in a listed directory

**Found by** the review of the fix for changed inputs.

**Trigger.** A delayed function summed the files of a `glob`. A file was added after the commit, and the loaded value
included it without an error.

**Cause.** Only the files that the run had read were compared.

**Fix.** A listing counts if it differs and its directory changed after the commit. The run's own outputs precede that.

**Test.** `tests/dask_integration/regressions/checkpoint_lazy_value_lists_new_file.py`.

**Later.** The listings of an import are [compared too](imported-lazy-value-listed-new-file.md).

**Cost.** Each listed directory is examined again, and unsaved blocks are refused once it has other entries; not measured.
