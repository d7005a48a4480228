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

**Cost.** A cell that sets a variable to other text runs every time. Later cells are still reused.

**Regression.** The first version required the whole value in the source, so `os.environ["PYTHONHASHSEED"] = str(seed)` made a training cell run
every time, as the independent test of files found. `known_text.py` now also accepts existing paths, words of the assigning code, and up to ten
digits or five characters, which the saved digest would reveal anyway. `test_cell_that_computes_a_harmless_value_is_saved` shows it.

Such a cell's changes to libraries also got a new identity in each run, so `import config` with a `.env` file reran the users of `config`. They are
now identified by the cell's inputs, and a deferred import that the assignment completes no longer counts as code of the module.
A partner must supply such a file, and `export` warns of that. `local_module_sets_a_secret` in `tests/reruns/cases/settings.toml` shows it.
