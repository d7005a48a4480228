"""An installed program's environment variable with a two-letter name is no input.

Trigger: `DT=60 recell run`, then `DT=30 recell run`, of a cell that runs a compiled model on PATH. The same for an edit
  of `%env DT=`.
Cause: tracing/environment/library_inputs.py `select_read_variables` drops names under MIN_INSTALLED_VARIABLE_LENGTH.
Needs cc.
--control names the variable TIME_STEP.
"""

import os

from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL

NAME = "TIME_STEP" if IS_CONTROL else "DT"
SOURCE = f'#include <stdio.h>\n#include <stdlib.h>\nint main() {{ printf("%d steps", 3600 / atoi(getenv("{NAME}"))); }}'
PATH = {"PATH": "{root}/user/.local/bin:" + os.environ["PATH"]}
compare_with_reference(
    f"mkdir -p ~/.local/bin; echo '{SOURCE}' | cc -x c -o ~/.local/bin/model -",
    *(Run(["!model"], PATH | {NAME: value}) for value in ("60", "30")),
    *(Run([f"%env {NAME}={value}", "!model --again"], PATH) for value in ("60", "30")),
)
