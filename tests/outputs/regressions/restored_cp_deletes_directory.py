"""A restored `!cp result.txt archive` deletes the directory `archive` with all of the user's files in it.

The first run created a file `archive`, because the directory was missing. The user then replaces it by a
directory and stores other files there. Plain `cp` copies into the directory. recell removes the tree and writes
the file. Only files whose content the store lacks are backed up, by base name, without their directories.

Cause: tracing/recording/input_set.py `InputSet._reduce_input` drops the probe of the destination of an
"overwriting" program (environment/programs.py: cp, mv, tar, cdo), including its type; hooks/libraries.py
`_copy_file` does so for `shutil.copy`. outputs/publisher.py `_examine_destinations` then removes whatever is no
regular file, recursively.
Control: the directory exists before the first run.
"""

import sys

from tests.support.scenarios.reference import Run, check_scenarios


def build_steps(cell: str) -> list[str | Run]:
    return [
        "echo result > result.txt" + ("; mkdir archive" if "--control" in sys.argv else ""),
        Run([cell]),
        "rm -r archive; mkdir -p archive/2025; echo 'only copy' > archive/2025/observations.txt",
        Run([cell]),
    ]


cells = {
    "cp": "!cp result.txt archive",
    "shutil.copy": "import shutil\nshutil.copy('result.txt', 'archive');",
}
check_scenarios({name: build_steps(cell) for name, cell in cells.items()})
