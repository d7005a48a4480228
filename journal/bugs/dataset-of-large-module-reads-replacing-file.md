# Open: a dataset in a large module reads the file that replaced its own

**Found by** the independent test of the fixes to released datasets.

**Symptom.** Only a local module with over 200,000 containers holds an open dataset. After its file is replaced, it gives the new values.

**Cause.** The search for holders stops at its limit, and closes the datasets that it has not reached. xarray then reopens the path.

**Fix.** None. Closing nothing once the limit is reached gave the right values, but [kept released datasets' files locked](local-module-kept-released-dataset-open.md)
in ordinary notebooks, so 670eb21a removed that rule.

**Test.** `jupyter/dataset_of_large_module_reads_replacing_file.py`, which is expected to fail.

**Cost.** There is no fix yet.
