"""An expensive cell that imports a local module runs every time, as "reloaded module", although nothing reloads it.

Promise: BRIEF-2. Each threshold edit below that cell executes it again.
Trigger: the cell executes after a restored cheap cell that used sqlite3 or, with `--tqdm`, a progress bar. polars and
networkx have the same effect. The control executes all cells in the first run.
Cause: `expand_library_imports` in pending_imports.py inspects the module through `loader.get_code`, which
local_modules.py records as an execution. The real import is then the second one.
"""

import sys

from harness import IS_CONTROL, SetupError, run_scenario

SOURCES = [
    "import tqdm\nyears = list(tqdm.tqdm(range(3)))"
    if "--tqdm" in sys.argv
    else "import sqlite3\nrows = sqlite3.connect(':memory:').execute('select 1').fetchall()",
    "import model\ntotal = model.run_model()",
]


def get_results(site):
    site.write_file("model.py", "import time\ndef run_model():\n    time.sleep(1.5)\n    return 45\n")
    site.write_notebook(SOURCES if IS_CONTROL else SOURCES[:1])
    site.run_notebook()
    site.write_notebook([*SOURCES, "print(total > 30)"])
    if site.run_notebook()[0] != "True":
        raise SetupError("the complete notebook failed")
    site.write_notebook([*SOURCES, "print(total > 50)"])
    return ("False", ["restored", "restored", "executed"]), site.run_notebook()


run_scenario(get_results)
