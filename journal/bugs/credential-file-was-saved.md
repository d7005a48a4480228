# A credential file with an unlisted name was saved

**Found by** the review of the known issues.

**Symptom.** The store held `~/.archive-login`, which a cell wrote.

**Cause.** Credential files were recognized by a list of names.

**Fix.** No hidden file in the home directory that a cell writes is saved, except in a root or a cache. Its digest becomes an
input of the cell. A small text without a possible secret is [an exception](hidden-home-file-reran-cells.md).

**Tests.** The `hidden_home_file` route of `test_secret_is_neither_saved_nor_exported`, and
`test_hidden_home_file_is_an_input_of_its_writer`.

**Cost.** The cell executes again if the file is changed or lost, also by a later cell.

**Left.** A task's files reach its client through the store (`known_secret_is_exported.py --task-file`). No bundle holds this one.

**Failed attempt.** A task stopped staging when it opened such a file, so that nothing was saved. The script passed. But four tasks that write
`~/.modelrc` then all ran again after an edit of the next cell, and their files would stay on a worker that does not share the home directory.
It was undone.
