"""A partner executes an expensive cell again, although the content of all its data is equal.

docs/inputs.md exempts credential files, and the times that an audited package uses.
Trigger: the cell loads units.txt into pint, and the bundle includes that file. The control passes its lines.
Cause: `is_unaudited_call` makes the `st_mtime` that pint's dependency flexparser reads an input.
With `--api-key`, a library reads each user's own key from ~/.config/LIBRARY/api.json. That control has equal keys.
Cause: `is_library_file` exempts only the names that match `_CREDENTIAL_NAME`.
A colleague on the same cluster, with a copy of the project or another HOME, loses the cell too.
"""

# requires: pint

import sys

from tests.support.scenarios.reference import SLEEP, ReferenceSite, Run, install_library
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in

# The directory must have the name of a package in the Python environment.
KEY_DIRECTORY = "~/.config/nbformat"
LIBRARY = (
    f"import os\ndef check_key(): return bool(open(os.path.expanduser('{KEY_DIRECTORY}/api.json')).read())"
)
DEFINITIONS = "open('units.txt').read().splitlines()" if IS_CONTROL else "'units.txt'"
STATEMENT = (
    "portal.check_key()"
    if "--api-key" in sys.argv
    else f"pint.UnitRegistry().load_definitions({DEFINITIONS})"
)
RUN = Run(["import os, time, pint, portal", f"{STATEMENT}\nprint(os.urandom(4).hex()){SLEEP}"])


def get_results(author):
    partner = author.create_partner()
    for site, key in ((author, "first"), (partner, "first" if IS_CONTROL else "second")):
        install_library("portal", LIBRARY)(site)
        site.run_shell(f"mkdir -p {KEY_DIRECTORY}; echo {key} > {KEY_DIRECTORY}/api.json")
    author.run_shell("echo 'smoot = 1.7 * meter' > units.txt")
    expected = author.require_run(RUN).output
    author.get_output("recell", "export", "analysis", author.root / "bundle", "--with-inputs")
    partner.get_output("recell", "import", author.root / "bundle", "-o", ".")
    result = partner.require_run(RUN)
    print(result.log)
    return (expected, "restored"), (result.output, result.cell_statuses[1])


run_in(ReferenceSite, get_results)
