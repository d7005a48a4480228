# An import lacked the directories that the notebook writes to

**Found by** following a lead of the independent test of the operator's tools.

**Symptom.** A partner's cell failed with `FileNotFoundError` if it wrote to a directory such as `logs`, which the author had
created by hand, or listed an empty one.

**Cause.** A bundle had only files, and the directories that the run created.

**Fix.** The layout has `required_directories`, which `import -o` creates. A directory that holds an absent input stays absent,
so that every listing of it still fails. Directories under a data root are not created.

**Tests.** `test_import_creates_the_directories_that_the_run_found`, and the test after it.

**Cost.** An optional field in the bundle's layout.
