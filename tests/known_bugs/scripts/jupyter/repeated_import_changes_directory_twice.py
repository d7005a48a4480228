"""After a threshold edit, the `os.chdir('..')` of a local module applies twice, so a cell reads another file.

Promise: BRIEF-3; a restored cell leaves the working directory of a fresh run.
Trigger: the module changes the directory at import. The control does so in the cell.
Cause: `_find_import_settings` prefers the settings from the end of the cell, which already include the change, and
`use_import_paths` does not undo what the repeated import does to the process.
"""

from harness import IS_CONTROL, SetupError, run_scenario

CHANGE = "import os\nos.chdir('..')\n"
SOURCES = [
    "import os, sys\nsys.path.insert(0, os.getcwd())",
    "import project_setup\n" + CHANGE * IS_CONTROL,
    "print(int(open('level.txt').read()) * project_setup.SCALE - THRESHOLD)",
]


def get_results(site):
    site.write_file("level.txt", "900")
    site.write_file("study/level.txt", "10")
    site.directory /= "study/notebooks"
    site.write_file("project_setup.py", CHANGE * (not IS_CONTROL) + "SCALE = 1\n")
    original, edited = ([source.replace("THRESHOLD", value) for source in SOURCES] for value in "12")
    site.write_notebook(original)
    if (output := site.run_notebook()[0]) != "9":
        raise SetupError(f"the first run printed {output!r}")
    site.write_notebook(edited)
    return "8", site.run_notebook()[0]


run_scenario(get_results)
