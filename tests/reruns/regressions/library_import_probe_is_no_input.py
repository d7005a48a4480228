"""A library's test for its configuration file at import was no input of its users, and tasks made it elsewhere.

--task     The file is beside the notebook, where the worker's fork server did not look.
--cell     The user creates the file after the first run.
--listing  As --cell, for a library that searches with `glob.glob`.
--control uses a library that opens the file unconditionally.
"""

# cases: --task --cell --listing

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
