"""Work is restored after a change to a part of its environment that is no input.

--assembled-variable: a shell assembles a variable's name. The control spells it. Cause: `getenv` is no system call.
"""

from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL, select_case

SHELL_COMMAND = "echo $GRID_SIZE" if IS_CONTROL else "prefix=GR; name=${prefix}ID_SIZE; eval echo '$'$name"
SHELL_CELL = (
    f"import subprocess\nprint(subprocess.check_output(['bash', '-c', {SHELL_COMMAND!r}], text=True))"
)

CASES = {
    "--assembled-variable": [Run([SHELL_CELL], {"GRID_SIZE": size}) for size in ("10", "20")],
}
compare_with_reference(*select_case(CASES))
