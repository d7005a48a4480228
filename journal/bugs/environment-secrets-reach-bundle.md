# Values from a `.env` file were saved and exported

**Found by** the independent test of the operator's tools.

**Trigger.** A cell loaded `DB_PASS` into `os.environ`, or put a password under an ordinary key of `dask.config`.

**Effect.** The value was in the store and in every bundle, in plain text.

**Cause.** A value was withheld only if its name looked like that of a secret. The variables at the time of each import were saved by the
same rule.

**Fix.** `ProcessSettings` saves a value only if the cell's source or a library's code contains it. Any other is saved as a digest, and its
cell is volatile. The options of Dask and fsspec need their text in the source too, except Dask's options for collections.

**Test.** `test_secret_is_neither_saved_nor_exported` in `tests/bundle/test_secrets.py` searches the decompressed store and bundle for each
route.

**Cost.** A cell that computes a variable, as in `os.environ["PATH"] += ...`, runs every time. Later cells are still reused.
