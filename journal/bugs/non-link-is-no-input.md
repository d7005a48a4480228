# A path that became a link, or was read through `/proc/self/cwd`, caused no rerun

**Found by.** Leads of the independent tests of tasks and cells.

**Symptom.** `os.readlink` and `Path.resolve` kept their answers after a file or directory became a link to equal content. A
read of `/proc/self/cwd/in` kept the old content.

**Cause.** Only existing links were recorded, and all of `/proc` is ignored.

**Fix.** Both calls record each component that user code asks about. A path below `/proc/self/cwd` is decoded as a relative
one.

**Attempts and alternatives.** `DirEntry.is_symlink` is still stale: it makes no system call, and the state of a listing has
only one bit of type per name. That change of format was not attempted.

**Test.** `tests/outputs/test_repeated_runs.py`, where the listing is an expected failure.

**Cost.** One observation per component. The time was not measured.
