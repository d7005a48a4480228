"""Work is restored after a change to a part of its environment that is no input.

--audited-file: an audited package reads its file in ~/.config at import. The control's package is not audited.
  Cause: a worker records only the files that the imports of unaudited packages read.
--assembled-variable: a shell assembles a variable's name. The control spells it. Cause: `getenv` is no system call.
"""

from harness import IS_CONTROL, Run, compare_with_reference, install_library, select_case

SHELL_COMMAND = "echo $GRID_SIZE" if IS_CONTROL else "prefix=GR; name=${prefix}ID_SIZE; eval echo '$'$name"
SHELL_CELL = f"import subprocess\nprint(subprocess.check_output(['bash', '-c', {SHELL_COMMAND!r}], text=True))"

PACKAGE = "stations" if IS_CONTROL else "eofs"
UNIT_RUN = Run([f"import recell, {PACKAGE}", f"print(recell.task(lambda: {PACKAGE}.unit).submit().result())"])

CASES = {
    "--audited-file": [
        install_library(PACKAGE, "import os\nunit = open(os.path.expanduser('~/.config/nbformat/unit')).read()"),
        "mkdir -p ~/.config/nbformat; echo kelvin > ~/.config/nbformat/unit",
        UNIT_RUN,
        "echo celsius > ~/.config/nbformat/unit",
        UNIT_RUN,
    ],
    "--assembled-variable": [Run([SHELL_CELL], {"GRID_SIZE": size}) for size in ("10", "20")],
}
compare_with_reference(*select_case(CASES))
