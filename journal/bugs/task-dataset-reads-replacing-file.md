# A dataset that passed to or from a task read the file that replaced its own

**Found by** the independent test of the operator's tools.

**Symptom.** A task opens a netCDF file lazily, replaces the file and returns the dataset, which has the new values. A plain call gives the old ones.

**Cause.** The dataset is serialized by its path. [The check for a replaced file](open-dataset-read-another-version.md) recorded only the opens of cells.

**Fix.** Tasks and scripts record their opens too. A task compares the open file with the staged one, if any. The copy that the end of staging
makes is no replacement. A call with such an argument runs in the submitting process, and such a result is an error that names the file.

**Test.** `test_task_argument_of_script_keeps_its_replaced_file` and `test_task_cannot_return_dataset_of_replaced_file`.

**Cost.** The task fails where a plain call returns the old values, except for [small variables](mean-of-replaced-dataset-failed-task.md). A script makes one more `stat` for each file that xarray opens.

**Open case.** A file that a script opened before `import recell`: `test_dataset_opened_before_the_import_keeps_its_replaced_file`.

**Status of the open case.** No hook records an open that precedes `import recell`. No attempt is recorded.
