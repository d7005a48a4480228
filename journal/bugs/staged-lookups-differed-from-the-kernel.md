# Path lookups in a task differed from the kernel's

**Found by** the independent test of clients.

**Trigger.** A task moves files to `archive/`, which is absent; reads a file that it wrote through an existing symbolic link; or reaches a
file through `..` of a directory that it created.

**Effect.** Each move replaced the file `archive`, so all but the last file were lost. The read gave the old content. The lookup failed.

**Cause.** Normalization drops a trailing slash, and the kernel resolves links and `..` among the real files.

**Fix.** `seccomp/lookups.py` fails a call whose slash requires a directory, follows a link to a staged target, and creates a staged
directory that `..` passes through. A real file that is reached from a staged directory's descriptor ends staging.

**Test.** Three scenarios in `tests/outputs/test_repeated_runs.py`.

**Cost.** One `lstat` for each read of a task that has staged files. Not measured.
