# Open: a dataset that passes to or from a task reads the file that replaced its own

**Found by** the independent test of the operator's tools.

**Symptom.** A task opens a netCDF file lazily, replaces the file and returns the dataset, which has the new values. A plain call gives the old ones.

**Cause.** The dataset is serialized by its path. [The check for a replaced file](open-dataset-read-another-version.md) records only the opens of cells.

**Fix.** None. The first version of that check covered tasks, but refused a dataset that a task had opened on its own staged file. No attempt is recorded for scripts.

**Test.** `operator/task_dataset_reads_replacing_file.py`, also with `--argument`, is expected to fail.

**Cost.** There is no fix yet.
