"""Work is restored after a change to a part of its environment that is no input.

--listed-file: a package lists its directory in ~/.config at import, and a file is added. The control edits a file.
  Cause: a worker records only the files that an import opens or probes.
--assembled-variable: a shell assembles a variable's name. The control spells it. Cause: `getenv` is no system call.
"""

from tests.support.scenarios.reference import Run, compare_with_reference, install_library
from tests.support.scenarios.script import IS_CONTROL, select_case

SHELL_COMMAND = "echo $GRID_SIZE" if IS_CONTROL else "prefix=GR; name=${prefix}ID_SIZE; eval echo '$'$name"
SHELL_CELL = (
    f"import subprocess\nprint(subprocess.check_output(['bash', '-c', {SHELL_COMMAND!r}], text=True))"
)

PACKAGE = "stations"
LIBRARY = "import pathlib\nunit = max(pathlib.Path.home().glob('.config/nbformat/unit*')).read_text()"
UNIT_RUN = Run([f"import recell, {PACKAGE}", f"print(recell.task(lambda: {PACKAGE}.unit).submit().result())"])

CASES = {
    "--listed-file": [
        install_library(PACKAGE, LIBRARY),
        "mkdir -p ~/.config/nbformat; echo kelvin > ~/.config/nbformat/unit",
        UNIT_RUN,
        f"echo celsius > ~/.config/nbformat/unit{'' if IS_CONTROL else 2}",
        UNIT_RUN,
    ],
    "--assembled-variable": [Run([SHELL_CELL], {"GRID_SIZE": size}) for size in ("10", "20")],
}
compare_with_reference(*select_case(CASES))
