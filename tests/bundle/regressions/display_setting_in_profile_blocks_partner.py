"""One display setting in the author's IPython profile makes a bundle unusable for a partner without the inputs.

The partner's `recell run` of the unchanged notebook executes every cell, and fails with
AbsentInputError. No option helps, because `recell run` uses no profile.
Trigger: `c.InlineBackend.figure_formats = {"retina"}` in ipython_kernel_config.py. The notebook has no figure. With
`--autoreload`, the profile has the usual `exec_lines` for autoreload, which docs/jupyter.md says does not count.
Cause: notebook/jupyter/startup_code.py hashes the whole profile into STARTUP_CODE, which every cell reads.
"""

# cases: default --autoreload

import sys

from tests.support.scenarios.kernels import JupyterSite
from tests.support.scenarios.script import IS_CONTROL, SetupError
from tests.support.scenarios.workspace import run_in

SOURCES = [
    "values = list(map(int, open('data.txt').read().split()))",
    "print(sum(item > 1 for item in values))",
]
CONFIGURATION = 'c.InlineBackend.figure_formats = {"retina"}'
if "--autoreload" in sys.argv:
    CONFIGURATION = 'c.InteractiveShellApp.exec_lines = ["%load_ext autoreload", "%autoreload 2"]'


def get_results(site):
    if not IS_CONTROL:
        site.write_file("../ipython/profile_default/ipython_kernel_config.py", CONFIGURATION)
    site.write_file("data.txt", "1 2 3")
    site.write_notebook(SOURCES)
    kernel = site.start_kernel()
    output = kernel.execute_cells(SOURCES).output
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
    return (output, ["restored"] * len(SOURCES)), site.run_notebook(**partner)


run_in(JupyterSite, get_results)
