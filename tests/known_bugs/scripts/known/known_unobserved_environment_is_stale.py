"""Work is restored after a change to a part of its environment that is no input.

--import-time-file: a library reads its file in ~/.config at import. The control's library reads it in each call.
  Cause: the files that an import reads are no inputs of the tasks that use the library.
--assembled-variable: a shell assembles a variable's name. The control spells it. Cause: `getenv` is no system call.
"""

from harness import IS_CONTROL, Run, compare_with_reference, install_library, select_case

SHELL_COMMAND = "echo $GRID_SIZE" if IS_CONTROL else "prefix=GR; name=${prefix}ID_SIZE; echo ${!name}"
SHELL_CELL = f"import subprocess\nprint(subprocess.check_output(['bash', '-c', {SHELL_COMMAND!r}], text=True))"


def build_file_steps(directory):
    directory = f"../user/{directory}/nbformat"
    path = f"~/{directory.removeprefix('../user/')}/unit"
    run = Run(["import recell, stations", "print(recell.task(lambda: stations.read_unit()).submit().result())"])
    reader = f"open(os.path.expanduser({path!r})).read()"
    result = reader if IS_CONTROL else "unit"
    return [
        install_library("stations", f"import os\nunit = {reader}\ndef read_unit(): return {result}"),
        f"mkdir -p {directory}; echo kelvin > {directory}/unit",
        run,
        f"echo celsius > {directory}/unit",
        run,
    ]


CASES = {
    "--import-time-file": build_file_steps(".config"),
    "--assembled-variable": [Run([SHELL_CELL], {"GRID_SIZE": size}) for size in ("10", "20")],
}
compare_with_reference(*select_case(CASES))
