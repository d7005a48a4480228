# A dataset in a large module read the file that replaced its own

**Found by** the independent test of the fixes to released datasets.

**Symptom.** Only a local module with over 200,000 containers holds an open dataset. After its file is replaced, it gives the new values.

**Cause.** The search for holders stopped at its limit, and closed the datasets that it had not reached. xarray then reopened the path.

**Fix.** The search through modules is completed. It is not repeated in that cell for a dataset that it found beyond the limit.

**Failed attempt.** Closing nothing once the limit is reached [kept released datasets' files locked](local-module-kept-released-dataset-open.md).

**Test.** `test_dataset_in_large_module_keeps_its_file`.

**Cost.** A cell that releases an open dataset, and then writes one or starts a program, visits every container of its local modules; not measured.
