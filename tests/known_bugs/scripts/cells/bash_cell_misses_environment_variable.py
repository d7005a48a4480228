"""A `%%bash` cell is restored with stale output after an environment variable that it reads has changed.

Trigger: edit `os.environ["REGION"]`, which is read by a `%%bash` cell, by a script that is passed to `bash` with a
suffix other than `.sh` (`job.slurm`), or by a Makefile. The name is a literal in each, so the documented limit does
not apply.
Cause: tracing/environment/programs.py `find_variable_subjects` searches only the arguments, the executed file
and files with one of `_SCRIPT_SUFFIXES`. `%%bash` sends its script through standard input.
Control: the same script in `job.sh`.
"""

import sys

from harness import Run, check_scenarios

SETUP = r"""
printf '#!/bin/bash\necho $REGION | tee region.txt\n' | tee job.sh > job.slurm
printf 'all:\n\techo $(REGION)\n' > Makefile
"""


def build_steps(cell: str) -> list[str | Run]:
    return [
        SETUP,
        *(Run([f"import os\nos.environ['REGION'] = {name!r}", cell]) for name in ("europe", "africa")),
    ]


if "--control" in sys.argv:
    cells = {"job.sh": "!bash job.sh"}
else:
    cells = {
        "%%bash": "%%bash\necho $REGION | tee region.txt",
        "job.slurm": "!bash job.slurm",
        "Makefile": "!make -s",
    }
check_scenarios({name: build_steps(cell) for name, cell in cells.items()})
