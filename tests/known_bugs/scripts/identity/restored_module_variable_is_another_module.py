"""A restored variable that held one of two equally named local modules holds the other one.

Symptom. Each experiment's directory has a `config.py`, and the notebook imports both, removing `config` from
`sys.modules` in between. No file changes. After an edit of a later cell, the importing cells are restored, and the
variable for `wet` silently is the module of `dry`. The wrong result is saved.

By default, one cell imports both in a loop. With --two-cells, each has a cell of its own.

Trigger. Two module objects with one name. --control names the files `config_wet.py` and `config_dry.py`.

Cause (read from the code). `_reduce_module` in fingerprint/scopes.py saves a module as `import_module(name)`, and
`_is_encoded_by_value` tests only that the name is in `sys.modules`, not that it is this module. With --two-cells the
entry is replaced after the variable was saved. Functions of such a module, and modules from `spec_from_file_location`,
are restored correctly.

"""

# cases: default --two-cells

import sys

from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL

WET_NAME, DRY_NAME = ("config_wet", "config_dry") if IS_CONTROL else ("config", "config")
CREATE_FILES = (
    f"mkdir wet dry; echo 'FACTOR = 1.25' > wet/{WET_NAME}.py; echo 'FACTOR = 0.5' > dry/{DRY_NAME}.py"
)
if "--two-cells" in sys.argv:
    CELLS = [
        f"import sys\nsys.path.insert(0, 'wet')\nimport {WET_NAME} as wet",
        f"sys.path.insert(0, 'dry')\nsys.modules.pop('config', None)\nimport {DRY_NAME} as dry",
        "configs = {'wet': wet, 'dry': dry}",
    ]
else:
    CELLS = [
        f"""
        import importlib, sys
        configs = {{}}
        for experiment, name in [("wet", "{WET_NAME}"), ("dry", "{DRY_NAME}")]:
            sys.path.insert(0, experiment)
            sys.modules.pop(name, None)
            configs[experiment] = importlib.import_module(name)
        """
    ]
PRINT_RAINFALL = "print({{experiment: {} * config.FACTOR for experiment, config in configs.items()}})"

compare_with_reference(
    CREATE_FILES, Run([*CELLS, PRINT_RAINFALL.format(100)]), Run([*CELLS, PRINT_RAINFALL.format(200)])
)
