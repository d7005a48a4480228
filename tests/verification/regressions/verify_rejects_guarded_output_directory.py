"""After a threshold edit, `recell verify` rejects a right result because a file is "not written".

Promise: `verify` accepts a checkpoint that equals a fresh execution (docs/verify.md).
Trigger: one cell creates the output directory if it is absent, and later cells write in it. The control uses
`exist_ok=True`.
Cause: the directory counts as a guarded intermediate of the first cell. `verify` hides it, and expects that cell to
write the files of the later cells.
"""

from tests.support.scenarios.kernels import JupyterSite
from tests.support.scenarios.script import IS_CONTROL, SetupError
from tests.support.scenarios.workspace import run_in

SOURCES = [
    "from pathlib import Path\noutput = Path('output')\n"
    + (
        "output.mkdir(exist_ok=True)"
        if IS_CONTROL
        else "if not output.exists():\n    output.mkdir(mode=0o777)"
    ),
    "(output / 'means.txt').write_text('4');",
    "(output / 'count.txt').write_text('THRESHOLD');",
]


def get_results(site):
    for threshold in "12":
        site.write_notebook([source.replace("THRESHOLD", threshold) for source in SOURCES])
        if not site.run_notebook()[1]:
            raise SetupError("the run failed")
    result = site.run_process("recell", "verify", "analysis.ipynb", "--name", "batch")
    print(result.stdout)
    return 0, result.returncode


run_in(JupyterSite, get_results)
