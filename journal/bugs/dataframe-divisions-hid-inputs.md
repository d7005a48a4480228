# Cached divisions hid the input files of a dataframe

**Found by** the independent test of Dask.

**Trigger.** One cell printed the divisions of `set_index`, and the next selected rows. After an edit of a file that the
selection had skipped, it was restored with the old rows.

**Cause.** Dask keeps divisions, partition sizes and Parquet statistics in global caches and in its expressions.

**Fix.** Each cell starts without those, as it does after a restore.

**Test.** `tests/reruns/cases/dask_inputs.toml`.

**Cost.** A cell that needs divisions looks up their tasks again, and reads Parquet footers again. Not measured.
