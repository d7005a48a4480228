"""A saved Dask block is recomputed with another value, and `compute()` continues with it without an error or a rerun.

The author's notebook fits blocks with a function whose result varies between executions: here an iteration with a time
budget. Cell 3 sums the fitted array, and cell 4 counts the values above a threshold and subtracts that sum from the
array's. After `export --thin` and `import`:

- by default, the partner edits the threshold. Cell 3 is restored with the author's blocks, and cell 4 executes with new ones.
  The run exits with 0 and commits a checkpoint that mixes two results of each task;
- with --load, the lazy variable from `load_checkpoint` gives other values than the checkpoint recorded.

With --lost there is no bundle: the embedded cluster's disk has damaged the blocks, and the author makes the edit.

Trigger: a user function's saved block is absent, and its recomputation differs. With --control, the bundle is not thin.

Cause (read from the code): `_evaluate_graph` in client/dask/evaluation.py catches every ResultDivergedError once, and a
ContentMissingError of summarized blocks, and submits the graph again. That is meant for the rounding of a transient value.
For a saved result, it hides the error from `NotebookRunner._handle_failure`, which would go back to the cells that used it.
"""

# cases: default --load --lost

import getpass
import sys

from tests.support.scenarios.processes import create_root
from tests.support.scenarios.script import IS_CONTROL, exit_with_outcome, require_condition
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import replace_text, write_notebook

SOURCES = [
    """import time
import dask.array as da
import numpy as np

def fit_block(block):
    deadline, iteration_count = time.perf_counter() + 0.2, 0
    while time.perf_counter() < deadline:
        iteration_count += 1
    return block + iteration_count""",
    "noise = da.random.default_rng(0).integers(0, 2**40, 400_000, chunks=100_000)\n"
    "fitted = noise.map_blocks(fit_block, meta=np.empty(0, 'i8'))",
    "total = int(fitted.sum().compute())",
    "threshold = 30\nprint(int((fitted * (fitted > threshold - 100)).sum().compute()) - total)",
]
LOAD_SOURCE = """
import sys, recell
checkpoint = recell.load_checkpoint(sys.argv[1])
print(int(checkpoint["fitted"][1:].sum().compute() + checkpoint["fitted"][0].compute()) - checkpoint["total"])
"""


def damage_packs(site):
    """Flip a bit in every 512 KiB of the packs, which the large blocks fill."""
    site.require_command("cluster", "down")
    for path in require_condition(list(site.home.rglob("*.pack")), "there is no pack"):
        data = bytearray(path.read_bytes())
        for offset in range(2**19, len(data) - 2**18, 2**19):
            data[offset] ^= 1
        path.write_bytes(data)


def get_outcome():
    with create_root() as root, (sites := Sites(root)).cleanup:
        site = author = sites.create_site("author")
        write_notebook(author.notebook_path, SOURCES)
        require_condition(
            author.require_command("run", "analysis.ipynb").get_summary() == "0",
            "the author's run is inconsistent",
        )
        if "--lost" in sys.argv:
            author.require_command("gc")  # Compacts the log, so that no start replays it.
            if not IS_CONTROL:
                damage_packs(author)
        else:
            site = sites.create_site("partner")
            sites.transfer_bundle(author, site, *([] if IS_CONTROL else ["--thin"]))
        if "--load" in sys.argv:
            result = site.run_python("-c", LOAD_SOURCE, f"{getpass.getuser()}/analysis")
        else:
            replace_text(site.notebook_path, "threshold = 30", "threshold = 35")
            result = site.run_command("run", "analysis.ipynb")
        is_clear_error = bool(result.returncode) and any(
            name in result.stderr for name in ("Diverged", "ContentMissing")
        )
        return "0, or an error", result.get_summary(), result.get_summary() == "0" or is_clear_error


exit_with_outcome(get_outcome)
