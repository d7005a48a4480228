"""Every threshold edit executes a cell that imports a local module and then changes the working directory.

Promise: BRIEF-2.
Trigger: the module is on an absolute `sys.path` entry, and uses `Path.cwd()` or a relative file at import. The
next cell changes back. The control makes both changes there.
Cause: `_find_import_settings` tries the settings from the end of the cell first. The module's source is equal under
both, so the import is repeated in the later directory, "gives other data", and the run goes back.
"""

from harness import IS_CONTROL, SetupError, run_scenario

CHANGE = "\nos.chdir('data')"
SOURCES = [
    "import os, sys, time\nsys.path.insert(0, os.path.abspath('lib'))",
    "import settings\ntime.sleep(1.2)" + CHANGE * (not IS_CONTROL),
    CHANGE * IS_CONTROL + "\nos.chdir('..')",
    "print(settings.ROOT.name, THRESHOLD)",
]


def get_results(site):
    site.write_file("lib/settings.py", "from pathlib import Path\nROOT = Path.cwd()\n")
    (site.directory / "data").mkdir()
    original, edited = ([source.replace("THRESHOLD", value) for source in SOURCES] for value in "12")
    site.write_notebook(original)
    if (output := site.run_notebook()[0]) != "project 1":
        raise SetupError(f"the first run printed {output!r}")
    site.write_notebook(edited)
    return ("project 2", ["restored"] * 3 + ["executed"]), site.run_notebook()


run_scenario(get_results)
