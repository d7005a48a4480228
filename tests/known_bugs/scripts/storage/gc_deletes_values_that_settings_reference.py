"""GC deletes values that the settings of a committed checkpoint reference, and `fsck` finds nothing.

Trigger: a cell puts a Ref into a library option: `dask.config.set(baseline=recell.put(...))`. After `recell gc
--keep-unused 0s`, a new cell that reads it fails with ContentMissingError, in this run and in every later one.
With --persist, the values are the blocks of a persisted Dask array that a function modified in place, and the
notebook continues with `--from-cell`.
Cause: `CellRecord.encode` (notebook/records.py) links nothing for `settings`. `pack_values`
(notebook/variables/packed_values.py) drops `payload.links`, and `PersistedBlocks.replace_blocks`
(client/dask/persisted_blocks.py) keeps contents as JSON text. So `discard_lost_steps` finds no lost cell either.
Control: no `gc`.
Extra packages: dask, numpy.
"""

import sys

from harness import IS_CONTROL, get_last_line, run_case

OPTION_SOURCES = [
    "import dask\nimport numpy as np\nimport recell",
    "dask.config.set(baseline=recell.put(np.arange(4000.0) + 1));",
    "print(dask.config.get('baseline').result().sum())",
]
PERSIST_SOURCES = [
    """
    import dask.array as da
    import numpy as np
    blocks = da.from_array(np.arange(4000.0), chunks=2000).map_blocks(np.sort).persist()
    """,
    """
    def add_offset(block):
        block += 1
        return block * 2

    total = blocks.map_blocks(add_offset, dtype=float).sum().compute()
    """,
    "print(blocks.sum().compute())",
]


def compare_outcomes(workspace):
    sources, options = (PERSIST_SOURCES, ["--from-cell", 3]) if "--persist" in sys.argv else (OPTION_SOURCES, [])
    workspace.require_notebook("analysis", sources[:2])
    if not IS_CONTROL:
        print("gc:", workspace.collect_garbage())
    print("fsck:", workspace.run_command("fsck").stdout.strip())
    runs = [workspace.run_notebook("analysis", sources, *options) for _ in range(2)]
    print(runs[-1].stderr.splitlines()[-2])
    return ["8002000.0"] * 2, list(map(get_last_line, runs))


run_case(compare_outcomes)
