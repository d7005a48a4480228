"""`gc` deletes the value of a Ref that a checkpoint's variable pickles in its own `__getstate__`.

Trigger: an object holds `recell.put(value)` and compresses its pickled state. `gc` runs after the retention time.
`load_checkpoint` then gives a Ref without content, and `fsck` reports no problem.
Cause: a Ref becomes a link of the variable only if recell's own pickler meets it. An inner `pickle.dumps` hides it.
With `--bytes`, a variable holds the bytes of `pickle.dumps`.
Control: `__getstate__` returns the attributes without pickling them.
"""

# requires: faults

import sys

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import require_condition
from tests.support.scenarios.workspace import write_notebook

DEFINITION = """import os, pickle, recell, zlib
class Model:
    def __getstate__(self):
        return {state}
    def __setstate__(self, state):
        vars(self).update(pickle.loads(zlib.decompress(state)) if isinstance(state, bytes) else state)"""
LOAD = "import recell; print(len(recell.load_checkpoint('analysis')['model'].weights.result()))"


def check_collection(root, is_control):
    cluster = Cluster(root, options=["--stores", 1, "--workers", 1]).start_cluster()
    state = "vars(self)" if is_control else "zlib.compress(pickle.dumps(vars(self)))"
    sources = [
        DEFINITION.format(state=state),
        "model = Model()\nmodel.weights = recell.put(os.urandom(100_000))",
    ]
    load = LOAD
    if "--bytes" in sys.argv and not is_control:
        sources[1] = "model = pickle.dumps(recell.put(os.urandom(100_000)))"
        load = "import pickle, recell; print(len(pickle.loads(recell.load_checkpoint('analysis')['model']).result()))"
    cluster.require_command("run", write_notebook(root / "analysis.ipynb", sources), "--name", "analysis")
    require_condition(cluster.require_python(load) == "100000", "the checkpoint is unreadable before gc")
    cluster.collect_garbage()
    print(cluster.run_command("fsck").stdout)
    actual = get_last_line(cluster.run_python(load))
    return actual == "100000", "100000", actual


run_with_faults(check_collection)
