# A restored dataset lost its file before it was loaded or opened

**Found by** a review of the known issues, and the independent test of the clients.

**Trigger.** A task or native code deletes the file of a restored dataset. Or one cell removes the file, and only a later cell reads
the dataset.

**Effect.** The run failed, and the data was gone.

**Cause.** A variable was loaded at its first read, and its file was opened only before Python's own removals and programs.

**Fix.** A dataset of up to 16 files opens them when it is loaded. A saved variable lists up to 128 files that it holds, and
`notebook/held_files.py` loads it before a cell unlinks one or starts a program.

**Test.** `tests/notebook/test_restored_datasets.py`.

**Cost.** Up to 16 opens per loaded group. A cell that starts a program loads the small file-backed variables, and so imports their
libraries.

**Not covered.** A task or native code that deletes the file of a variable that is not loaded, which is an expected failure in that
test file. The kernel gets no notice of it, and loading every dataset before every cell would slow each edit. `recell run` recovers if
it can [roll the file back](going-back-kept-discarded-files.md).

**Regression.** Loading can precede a cell's observation, when the hook that records each opened file was inert. A chunked dataset then
read the file that replaced its own. That hook is now permanent.
`tests/reruns/cases/open_handles.toml --replace` shows it. A packed layer had [an older bug](restored-chunked-dataset-read-replacing-file.md).
