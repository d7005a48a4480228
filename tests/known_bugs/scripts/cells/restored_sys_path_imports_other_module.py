"""A restored `sys.path.insert(1, directory)` puts the directory last, so another module of that name is imported.

Trigger: cell 1 runs `sys.path.insert(1, "lib")` and imports `utils`, which also exists elsewhere on the path (here
in the notebook's directory; an installed copy does the same). Edit a later cell.
Cause: notebook/process/settings.py `_encode_module_path` keeps only the entries before the first initial entry in
front. `_apply_module_path` appends all others after site-packages. An entry whose name contains "site-packages" is
not saved at all, so an edited cell imports the installed version of a package instead.
Control: index 0, and no "site-packages" in the name.
"""

import sys

from harness import Run, check_scenarios

SETUP = """
mkdir lib
echo 'def get_threshold(): return 35' > lib/utils.py
echo 'def get_threshold(): return 30' > utils.py
"""
index = 0 if "--control" in sys.argv else 1
first_cell = f"import sys\nsys.path.insert({index}, 'lib')\nimport utils"
steps = [
    SETUP,
    Run([first_cell, "print(utils.get_threshold())"]),
    Run([first_cell, "print('threshold', utils.get_threshold())"]),
]
directory = "pinned/packages" if "--control" in sys.argv else "pinned/site-packages"
prepend_directory = f"import sys\nsys.path.insert(0, {directory!r})"
package_steps = [
    f"{SETUP}mkdir pinned; mv lib {directory}",
    Run([prepend_directory, "import utils\nprint(utils.get_threshold())"]),
    Run([prepend_directory, "import utils\nprint('threshold', utils.get_threshold())"]),
]
check_scenarios({"index 1": steps, "site-packages": package_steps})
