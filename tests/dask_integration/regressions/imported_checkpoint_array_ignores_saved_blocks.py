"""At a partner, a lazy variable from `load_checkpoint` silently has other values than the author's.

Promises: after an import, colleagues "see identical variables and results"; a lazy value from
`load_checkpoint` "gives its recorded values, or raises an error", and for a block that the run saved it reads
"that block" (docs/dask.md, "Lazy values of a checkpoint").

Trigger: plain use. The author maps a stochastic model over a Dask array and computes its mean, which saves
the blocks. A plain `export` puts them into the bundle. The partner imports it, loads the variable and
computes the mean. The model executes again, and the mean differs, with no notice.

- `--timed`: the function draws no random numbers, but its result varies, as with a time budget. One cell
  defines the variable and computes it.
- `--invalidate`: no bundle. The author invalidates the computing cell and runs again. The earlier checkpoint,
  which is not pruned, then gives the later run's blocks for its variable, beside its own `mean`.

Cause: a random stage had no summary, and neither has a variable that only its own cell computes. Their calls were
looked up without the checkpoint's import, and nothing compared their results with the run's.

Control: the author loads the checkpoint on the own cluster, and invalidates nothing.
"""

# cases: default --timed --invalidate
# requires: dask numpy

import sys

from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in

IS_TIMED = "--timed" in sys.argv
NOISE = "time.monotonic_ns() % 1_000_003" if IS_TIMED else "np.random.default_rng().normal(size=block.shape)"
MODEL_CELL = f"import time, dask.array as da, numpy as np\ndef simulate(block):\n    return block + {NOISE}"
VARIABLE_CELL = "ensemble = da.ones((200, 200), chunks=100).map_blocks(simulate)"
MEAN_CELL = "mean = float(ensemble.mean().compute())\nprint(f'{mean:.9f}')"
CELLS = [MODEL_CELL, f"{VARIABLE_CELL}\n{MEAN_CELL}"] if IS_TIMED else [MODEL_CELL, VARIABLE_CELL, MEAN_CELL]
READER = """
import sys, recell
print(f"{float(recell.load_checkpoint(sys.argv[1])['ensemble'].mean().compute()):.9f}")
"""


def check_values(sites):
    author = reader = sites.create_site("author")
    author.write_notebook("analysis.ipynb", CELLS)
    expected = get_last_line(author.require_command("run", "analysis.ipynb", "--name", "analysis"))
    [run] = author.read_json("log", "analysis")["checkpoints"]
    if "--invalidate" in sys.argv and not IS_CONTROL:
        author.require_command("invalidate", "analysis", "--cell", len(CELLS))
        author.require_command("run", "analysis.ipynb", "--name", "analysis")
    elif not IS_CONTROL:
        reader = sites.create_site("partner")
        author.require_command("export", "analysis", sites.root / "bundle")
        reader.require_command("import", sites.root / "bundle")
    result = reader.run_python("-c", READER, f"analysis@{run['checkpoint'][:12]}")
    # After an invalidation, an error would keep the promise.
    is_refused = "--invalidate" in sys.argv and not IS_CONTROL and bool(result.returncode)
    return expected, result.get_summary(), is_refused or result.get_summary() == expected


if __name__ == "__main__":
    run_in(Sites, check_values)
