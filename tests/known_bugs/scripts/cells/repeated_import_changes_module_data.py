"""A local module's data is not restored: the module is imported again, and a different result goes unnoticed.

- "timestamp": `config.OUTPUT_DIRECTORY` has the start time. After an edit, restored cells have written to the old
  directory, and the edited cell finds nothing in the new one.
- "split": `config.TEST_INDEXES` is an unseeded sample. The restored training set overlaps the new test set.
- "settings": the module reads a file that a later cell rewrites.
- "seed": the module draws from a generator that an earlier cell seeded. The repeated import runs unseeded.

Trigger: edit the last cell.
Cause: notebook/libraries/module_state.py `ModuleState.record_initial_data` saves no import-time data, and
`Runtime.synchronize_process` neither compares the repeated import with the saved "data of module" setting nor
checks the importing cell's file inputs at that time.
Control: the module's statements are in a cell.
"""

import sys

from harness import Run, check_scenarios


def build_steps(module_source: str, cells: list[str], first_cell: str = "import os, shutil") -> list[str | Run]:
    cells = [first_cell, "import config", *cells]
    if "--control" in sys.argv:
        cells = [cell.replace("import config", module_source).replace("config.", "") for cell in cells]
    return [
        f"cat > config.py <<'END'\n{module_source}\nEND",
        Run(cells),
        Run([*cells[:-1], cells[-1] + "\npass"]),
    ]


scenarios = {
    "timestamp": build_steps(
        "import datetime\nOUTPUT_DIRECTORY = f'runs/{datetime.datetime.now():%H%M%S%f}'",
        [
            "os.makedirs(config.OUTPUT_DIRECTORY)\nopen(config.OUTPUT_DIRECTORY + '/1990.nc', 'w').close()",
            "import glob\nprint(len(glob.glob(config.OUTPUT_DIRECTORY + '/*.nc')), 'files')\nshutil.rmtree('runs')",
        ],
    ),
    "split": build_steps(
        "import random\nTEST_INDEXES = random.sample(range(1000), 500)",
        [
            "training_indexes = set(range(1000)) - set(config.TEST_INDEXES)",
            "print('disjoint', training_indexes.isdisjoint(config.TEST_INDEXES))",
        ],
    ),
    "seed": build_steps(
        "import numpy as np\nWEIGHTS = np.random.rand(2)",
        ["print(config.WEIGHTS)"],
        first_cell="import numpy as np\nnp.random.seed(0)",
    ),
    "settings": build_steps(
        "THRESHOLD = int(open('threshold.txt').read())",
        ["!echo 35 > threshold.txt", "print(config.THRESHOLD)"],
        first_cell="!echo 30 > threshold.txt",
    ),
}
check_scenarios(scenarios)
