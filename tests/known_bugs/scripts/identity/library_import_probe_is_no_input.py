"""A library's test for its configuration file at import is no input of its users, and tasks make it elsewhere.

The installed library runs `if os.path.exists("heatindex.toml"): ...` when it is imported.

--task     The file is beside the notebook from the start. A cell gets its threshold, but tasks silently get the
           library's default, in the very first run.
           Cause (read from the code): the worker's fork server imports the library in another directory, and
           `_record_access` (tracing/hooks/import_files.py) records only paths in hidden home directories.
--cell     The user creates the file after the first run. The import cell executes, but the later cell that uses
           the library is restored with the default.
           Cause (read from the code): `LibraryCaches.inherit_observations` passes on only FILE observations and
           `matplotlibrc`, and what an import leaves in the library is not compared. numba's `.numba_config.yaml`
           shows it too.
--listing  As --cell, for a library that finds its plugins with `glob.glob("*.toml")`.

The exit status is 0, and there is no notice. --control uses a library that opens the file unconditionally.
"""

from tests.support.scenarios.environment_changes import install_distribution
from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL, select_case

PROBE, LISTING = 'os.path.exists("heatindex.toml")', 'glob.glob("*.toml")'
CONDITION, USE, IS_CONFIGURED_LATER = select_case(
    {
        "--task": (PROBE, "print(recell.task(lambda: heatindex.get_threshold()).submit().result())", False),
        "--cell": (PROBE, "print(heatindex.get_threshold())", True),
        "--listing": (LISTING, "print(heatindex.get_threshold())", True),
    }
)
LIBRARY_SOURCE = f"""
    import glob, os, tomllib

    settings = {{"threshold": 30}}
    if {True if IS_CONTROL else CONDITION}:
        with open("heatindex.toml", "rb") as file:
            settings |= tomllib.load(file)

    def get_threshold():
        return settings["threshold"]
"""
CELLS = ["import heatindex, recell", USE]

compare_with_reference(
    lambda site: install_distribution(site.root / "site-packages", "heatindex", "1.0", LIBRARY_SOURCE),
    *["touch heatindex.toml"] * IS_CONTROL,
    *[Run(CELLS)] * IS_CONFIGURED_LATER,
    "echo threshold = 35 > heatindex.toml",
    Run(CELLS),
)
