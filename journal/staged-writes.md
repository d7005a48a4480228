# Keeping a losing attempt's files from readers

## Problem

A paused or duplicate attempt of a task can write after the winner has. Its paths are not declared, and C
libraries do the writing.

## Options

| Option | Outcome |
| --- | --- |
| Write in place, then repair from the store | Not built: a paused attempt can resume after the repair |
| overlayfs in a user namespace | Not built: needs unprivileged namespaces, and a mount for each file system that a task might write to |
| A hidden sibling of each output | Not built at first: other processes' listings would show it. It is now the fallback for a small TMPDIR ([publishing-outputs.md](publishing-outputs.md)) |
| A private tree, with the supervisor redirecting calls | Chosen. A task that writes one file takes 1.0 ms against 0.4 ms untraced |

The supervisor opens the staged file and injects the descriptor. It emulates `stat`, `rename`, `link`, `unlink`,
`mkdir` and `getdents64` for staged paths: Zarr 3 uses all of them to write one array. Directories are staged
too, or the retry of a crashed `os.mkdir` would fail. Appends and updates are not staged, because concurrent
updates of private copies would overwrite each other. They make the task volatile and stop its retries.

## Testing

`tests/tracing/test_random_file_operations.py` runs random sequences of up to ten operations, traced and untraced.
It compares results and replayed trees, then edits one file and checks that a trace that still validates is not
stale. Nearly all example tests passed at the first attempt, while this test found seven defects within 1,000 seeds.

| Defect | Kind |
| --- | --- |
| A listing was dropped if the directory was later removed. That is right for `rmtree` only | Stale |
| The absence probe of a file that was created and removed again was dropped | Stale |
| Renaming a directory did not depend on the destination being empty | Stale |
| A probe lost its size if the file was later replaced | Stale |
| A file could be created in a directory whose deletion was staged | Leaked write |
| A failed create made a staged ancestor real | Leaked write |
| A path below a staged file gave `ENOENT` instead of `ENOTDIR` | Wrong error |

Three of the four stale cases were rules meant to avoid a rerun. After the fixes, 5,000 seeds of each of the four
variants pass (`RECELL_TEST_FILE_SEEDS=5000`).
