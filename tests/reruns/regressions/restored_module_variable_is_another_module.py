"""A restored variable that held one of two equally named local modules held the other one.

A module was saved by its name. One cell imports both modules by default, and each has its own with --two-cells.
--control gives the files different names.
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
