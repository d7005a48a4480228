"""A task fails because its worker has preloaded a library.

--library-variable: a library sets an environment variable in the task, before an import that reads it. The task fails.
  Cause: only an assignment in the task's own bytecode prevents preloading. The control has that assignment.
"""

from tests.support.scenarios.reference import Run, compare_with_reference, install_library
from tests.support.scenarios.script import IS_CONTROL, select_case

VARIABLE_TASK = f"""
@recell.task
def get_backend():
    {"os.environ['GRID_BACKEND'] = 'exact'" if IS_CONTROL else "settings_loader.load_settings()"}
    import grids
    return grids.backend
"""
CASES = {
    "--library-variable": [
        install_library(
            "settings_loader", "import os\ndef load_settings(): os.environ['GRID_BACKEND'] = 'exact'"
        ),
        install_library("grids", "import os\nbackend = os.environ.get('GRID_BACKEND', 'fast')"),
        Run(["import os, recell, settings_loader", VARIABLE_TASK, "print(get_backend.submit().result())"]),
    ],
}
compare_with_reference(*select_case(CASES))
