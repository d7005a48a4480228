"""A bundle holds the whole source of an excluded module, or of an earlier version of a cell, with the password in it.

Triggers:
- default: a cell has `from archive import download`, a `recell.task` of a local module that also defines a password. The export
  has `--exclude-file archive.py`, and prints no warning.
- `--earlier-cell`: a cell defines a password and a function, and a later cell puts the function into a dictionary. The author
  deletes the password, runs again and exports. The later cell is restored.
- `--comment`: the author deletes a comment with the password from a cell that defines a function. The cell is restored.
Cause (the text was found in the bundle; the rest was read from the code): `encode_sidecar` (fingerprint/code.py) saves the whole
source file or cell of each function in a variable. `Group.sidecar` is part of no identity, so it survives edits, and
`Exclusions` (bundle/exclusions.py) never rewrites it.
Control: the notebook imports the module itself, or the first version has no function.
"""

# cases: default --earlier-cell --comment

from tests.support.scenarios.bundle_exchange import (
    NAME,
    create_site,
    get_case,
    read_bundle,
    require_results,
    write_cells,
    write_files,
)
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in

SECRET = "qzjxkvwp73914628Tb5n"
MODULE = f"import recell\nPASSWORD = '{SECRET}'\n\n@recell.task\ndef download(year):\n    return year\n"
DEFINITION = "smooth = 3" if IS_CONTROL else "def smooth(value):\n    return value / 2"
MODULE_USE = (
    "import archive\nx = archive.download.submit(1)"
    if IS_CONTROL
    else "from archive import download\nx = download.submit(1)"
)
# The cells of each run, and the options of the export.
CASES = {
    "default": ([[MODULE_USE]], ["--exclude-file", "archive.py"]),
    "--earlier-cell": (
        [
            [source, "methods = {'smooth': smooth}"]
            for source in (f"password = '{SECRET}'\n{DEFINITION}", DEFINITION)
        ],
        [],
    ),
    "--comment": ([[f"# The password is {SECRET}\n{DEFINITION}"], [DEFINITION]], []),
}


def run_scenario(sites):
    author, (runs, options) = create_site(sites, "author"), get_case(CASES)
    write_files(author, {"archive.py": MODULE})
    for sources in runs:
        write_cells(author, sources)
        require_results(author)
    author.require_command("export", NAME, sites.root / "bundle", *options)
    content = read_bundle(sites.root / "bundle")
    index = content.find(SECRET.encode())
    return b"", content[index - 30 : index + 50] if index >= 0 else b""


run_in(Sites, run_scenario)
