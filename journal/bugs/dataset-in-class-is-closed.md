# A dataset that only a class held was closed

**Found by** the independent test of the fixes to bundles and files.

**Symptom.** A cell deleted the dataset's variable and file, then started a program. The class could no longer read the dataset.

**Cause.** recell closes released datasets before a program starts. Its search for other holders skipped classes and modules.

**Fix.** The search includes the classes of the notebook, and local modules with their classes.

**Test.** `test_dataset_in_class_or_module_keeps_its_file` in `tests/notebook/test_restored_datasets.py`.

**Cost.** A second search runs before a program starts if the first found no holder of an open dataset; not measured.
