# A credential file with an unlisted name was saved

**Found by** the review of the known issues.

**Symptom.** The store held `~/.archive-login`, which a cell wrote.

**Cause.** Credential files were recognized by a list of names.

**Fix.** No hidden file in the home directory that a cell writes is saved, except in a root or a cache. Its digest becomes an
input of the cell. A small text without a possible secret is [an exception](hidden-home-file-reran-cells.md).

**Tests.** The `hidden_home_file` route of `test_secret_is_neither_saved_nor_exported`, and
`test_hidden_home_file_is_an_input_of_its_writer`.

**Cost.** The cell executes again if the file is changed or lost, also by a later cell.

**Tasks.** A task's files reach its client through the store, so they cannot be withheld. The worker fails the task before the upload if the file may hold a
credential (`find_credential_file`), and the error names three remedies. Failing for every hidden file would have broken tasks whose libraries fill `~/.cupy` or
`~/.local/share/cartopy`, so the file must be small and have no data suffix, and the task must have had an input that the store lacks. `~/.wget-hsts` is now ignored, like `~/.netrc`.
Tests: `test_task_that_writes_a_credential_file_fails_before_its_upload` and the one after it.

**Rejected, not built.** Encrypting the file for its user: every comparison of an output's digest would need the key. Letting the worker put the file in place: the tasks of a map
would change each other's input, and a worker under a service account cannot write there.

**Failed attempt.** A task stopped staging when it opened such a file, so that nothing was saved. The script passed. But four tasks that write
`~/.modelrc` then all ran again after an edit of the next cell, and their files would stay on a worker that does not share the home directory.
It was undone.

**Independent test.** Tasks that read an input passed with the default caches of matplotlib, pooch, cartopy, numba, astropy and requests-cache, with Dask, and with an appended log. They fail, and name the remedies, with a cache
that the user puts into a hidden directory outside `~/.cache` (pooch, `joblib.Memory`, fsspec's `filecache`), and with `~/.python_history`. A small downloaded text cannot be told from a downloaded token, so the rule stays.
