"""A lazy variable from `load_checkpoint` gives its recorded values only in its first computation.

Promise: "A lazy value from `load_checkpoint` gives its recorded values, or raises an error that names the
input", and for "a block that the checkpoint's run saved" it reads "that block" (docs/dask.md).

Trigger: the variable comes from a user function with unseeded random numbers, and the run computed it once,
which saved its blocks. A colleague loads it, prints its maximum, and then computes its mean. The first result
is from the author's sample. The second is silently from a new one, and differs from the author's mean.

Cause: each computation drew its own sample, also for the saved calls of a checkpoint's array.

Control: the mean is the colleague's first computation.
"""

# requires: dask numpy

from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import Workspace, run_in

CELLS = [
    """
    import dask.array as da, numpy as np
    def simulate(block):
        return block + np.random.default_rng().normal(size=block.shape)
    """,
    "ensemble = da.ones((200, 200), chunks=100).map_blocks(simulate)",
    "mean = float(ensemble.mean().compute())\nprint(f'{mean:.9f}')",
]
READER = """
import sys, recell
ensemble = recell.load_checkpoint("analysis")["ensemble"]
if sys.argv[1] == "second":
    print(float(ensemble.max().compute()))
print(f"{float(ensemble.mean().compute()):.9f}")
"""


def check_values(workspace):
    workspace.write_notebook("analysis.ipynb", CELLS)
    expected = get_last_line(workspace.require_command("run", "analysis.ipynb", "--name", "analysis"))
    actual = workspace.run_python("-c", READER, "first" if IS_CONTROL else "second")
    return expected, actual.get_summary()


if __name__ == "__main__":
    run_in(Workspace, check_values)
