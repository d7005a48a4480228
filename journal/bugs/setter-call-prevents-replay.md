# A cell with `logging.captureWarnings(True)` could not be replayed

**Found by** the independent test of the operator's tools.

**Symptom.** It executed after each edit below it, and `--from-cell` failed. `time.tzset()` had the same effect.

**Cause.** The replay did not watch the standard library's modules that the cell imports, so its digest lacked their changed attributes.

**Fix.** It watches the modules of the recorded imports.

**Test.** `tests/notebook/test_standard_library_replay.py`.

**Cost.** None is known.
