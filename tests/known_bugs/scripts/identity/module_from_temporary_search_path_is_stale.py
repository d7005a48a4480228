"""An edit of a local module is missed if the cell found it on a search path that it did not leave in place.

Symptom. The cell is restored with the values of the module's earlier version, silently and in every later run.

| Case | The cell | The edited file |
| --- | --- | --- |
| default | `%run wet/model.py`, a script that imports `config` from its own directory | `wet/config.py`, which began as a copy of `config.py` beside the notebook |
| --chdir | Imports `config` between `%cd wet` and `%cd ..` | The same |
| --pop | Imports `config` between `sys.path.insert(0, "wet")` and `sys.path.pop(0)` | The same |
| --loop | Imports the `config` of `wet/` and then that of `dry/`, removing it from `sys.modules` in between | `wet/config.py`. No two files are equal. |

Trigger. At the end of the cell, the module's name resolves to another file than the one that was imported. --control
puts `wet` on `sys.path` and leaves it there.

Cause (read from the code; the cases agree with it). `_find_used_modules` in notebook/libraries/cell_libraries.py records
a LOCAL_MODULE read as the module's name and `describe_search_path()` at the end of the cell. notebook/dependencies.py
checks it by resolving that name on that path. The file that the import opened is no input. If the name resolves to no
file, or to other content, the same cause executes the cell in every run.

"""

# cases: default --chdir --pop --loop

import sys

from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL

CASES = {
    "--control": "import sys\nsys.path.insert(0, 'wet')\nimport config\nrainfall = 100 * config.FACTOR",
    "--chdir": "%cd -q wet\nimport config\n%cd -q ..\nrainfall = 100 * config.FACTOR",
    "--pop": "import sys\nsys.path.insert(0, 'wet')\nimport config\nsys.path.pop(0)\nrainfall = 100 * config.FACTOR",
    "--loop": """
        import sys
        rainfall = {}
        for experiment in ("wet", "dry"):
            sys.path.insert(0, experiment)
            sys.modules.pop("config", None)
            import config
            rainfall[experiment] = 100 * config.FACTOR
        """,
}
SOURCE = next((source for option, source in CASES.items() if option in sys.argv), "%run wet/model.py")
CREATE_FILES = """
mkdir wet dry
echo 'FACTOR = 1.0' > wet/config.py
echo 'FACTOR = 0.5' > dry/config.py
printf 'import config\\nrainfall = 100 * config.FACTOR\\n' > wet/model.py
"""
if IS_CONTROL or "--loop" not in sys.argv:
    CREATE_FILES += "cp wet/config.py config.py"
RUN = Run([SOURCE, "print(rainfall)"])

compare_with_reference(CREATE_FILES, RUN, "echo 'FACTOR = 1.25' > wet/config.py", RUN)
