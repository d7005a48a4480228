"""Code that the author moved to another cell executes for the partner, who fails without the inputs.

Promise: docs/sharing.md, "executes nothing".
Trigger: in the kernel, the author cuts the text of an executed cell, pastes it into a new cell, and runs both. With
`--no-ids`, a front end without cell ids runs the notebook twice. With `--sample`, the moved code draws a random sample,
and the partner's unchanged run silently prints another one than the author's kernel.
Cause: `InteractiveEngine._identify_source` counts the superseded execution as an equal cell, so the kernel saves and
commits occurrence 1. The saved notebook has that source once, so every other run looks up occurrence 0.
"""

# cases: default --no-ids --sample

import sys

from tests.support.scenarios.kernels import JupyterSite
from tests.support.scenarios.script import IS_CONTROL, SetupError
from tests.support.scenarios.workspace import run_in

LOAD = "total = sum(map(int, open('data.txt').read().split()))"
if "--sample" in sys.argv:
    LOAD = "total = random.SystemRandom().random()"
SOURCES = {"imports": "import random", "first": "scale = 2", "second": LOAD, "result": "print(total * scale)"}


def get_results(site):
    site.write_file("data.txt", "1 2 3")
    site.write_notebook(SOURCES)
    kernel = site.start_kernel()
    cells = list(SOURCES.items())
    if "--no-ids" in sys.argv:
        cells = [(None, source) for _, source in cells] * (1 if IS_CONTROL else 2)
    elif not IS_CONTROL:
        cells.insert(1, ("first", LOAD))
    replies = [kernel.execute_cell(source, cell_id) for cell_id, source in cells]
    print(*(reply.status_line for reply in replies), sep="\n")
    kernel.stop_kernel()
    partner = {"RECELL_HOME": str(site.root / "partner-home")}
    for result in (
        site.run_process("recell", "export", "analysis", "../bundle"),
        site.run_process("recell", "import", "../bundle", "-o", "../partner", **partner),
    ):
        if result.returncode:
            raise SetupError(result.stderr)
    (site.directory / "data.txt").unlink()
    site.directory = site.root / "partner"
    return (replies[-1].output, ["restored"] * len(SOURCES)), site.run_notebook(**partner)


run_in(JupyterSite, get_results)
