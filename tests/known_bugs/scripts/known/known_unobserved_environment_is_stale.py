"""A cell is restored after a change to a part of its environment that is no input.

--config-file, --data-file: a file is in an installed library's directory in ~/.config or ~/.local/share.
  The control has it in the project.
  Cause: those directories are ignored, because tracking a path also saves what is written to it.
--audited-package: a source file of an audited package is edited. The control's package is not audited.
  Cause: only the files of other packages are compared with their RECORD.
--assembled-variable: a shell assembles a variable's name. The control spells it. Cause: `getenv` is no system call.
--file-times: an installed library compares modification times. In the control, the cell does.
  Cause: a `stat` call does not show which fields its caller uses.
"""

from harness import IS_CONTROL, Run, compare_with_reference, install_library, select_case

PACKAGE = "stations" if IS_CONTROL else "eofs"
SHELL_COMMAND = "echo $GRID_SIZE" if IS_CONTROL else "prefix=GR; name=${prefix}ID_SIZE; echo ${!name}"
SHELL_CELL = f"import subprocess\nprint(subprocess.check_output(['bash', '-c', {SHELL_COMMAND!r}], text=True))"
NEWEST_FILE = "max('ab', key=os.path.getmtime)" if IS_CONTROL else "stations.find_newest('ab')"


def build_file_steps(directory):
    directory = "settings" if IS_CONTROL else f"../user/{directory}/nbformat"
    path = "settings/unit" if IS_CONTROL else f"~/{directory.removeprefix('../user/')}/unit"
    run = Run(["import stations", "print(stations.read_unit())"])
    return [
        install_library("stations", f"import os\ndef read_unit(): return open(os.path.expanduser({path!r})).read()"),
        f"mkdir -p {directory}; echo kelvin > {directory}/unit",
        run,
        f"echo celsius > {directory}/unit",
        run,
    ]


CASES = {
    "--config-file": build_file_steps(".config"),
    "--data-file": build_file_steps(".local/share"),
    "--audited-package": [
        install_library(PACKAGE, "def get_scale(): return 1"),
        Run([f"import {PACKAGE}", f"print({PACKAGE}.get_scale())"]),
        f"echo 'def get_scale(): return 1000' > $ROOT/site-packages/{PACKAGE}.py",
        Run([f"import {PACKAGE}", f"print({PACKAGE}.get_scale())"]),
    ],
    "--assembled-variable": [Run([SHELL_CELL], {"GRID_SIZE": size}) for size in ("10", "20")],
    "--file-times": [
        install_library("stations", "import os\ndef find_newest(paths): return max(paths, key=os.path.getmtime)"),
        "touch -d 2001-01-01 a; touch -d 2002-01-01 b",
        Run(["import os, stations", f"print({NEWEST_FILE})"]),
        "touch -d 2003-01-01 a",
        Run(["import os, stations", f"print({NEWEST_FILE})"]),
    ],
}
compare_with_reference(*select_case(CASES))
