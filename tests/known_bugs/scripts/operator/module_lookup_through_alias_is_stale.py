"""A cell that reads a local module through `from sys import modules` is restored after the module is edited.

Promise: BRIEF-3, a change is never missed.
Trigger: one cell has `from sys import modules`, the next imports a local module, and the third prints
  `modules["settings"].THRESHOLD`. The module is edited. --locate uses `pydoc.locate("settings.THRESHOLD")` instead.
Effect: the third cell is restored with the old threshold.
Cause: notebook/runtime.py, `_prepare_module_lookups`, recognizes a lookup by the names in the cell's code. Neither a
  variable that is `sys.modules` nor `pydoc.locate`, which returns a loaded module without a tracked import, counts.
--control uses `sys.modules["settings"]`.
"""

import sys

from harness import IS_CONTROL, get_last_line, run_scenario, write_notebook


def check_edit(cluster):
    cluster.start_cluster("--stores", 1, "--workers", 1)
    if IS_CONTROL:
        import_source, expression = "import sys", "sys.modules['settings'].THRESHOLD"
    elif "--locate" in sys.argv:
        import_source, expression = "import pydoc", "pydoc.locate('settings.THRESHOLD')"
    else:
        import_source, expression = "from sys import modules", "modules['settings'].THRESHOLD"
    sources = [import_source, "import settings", f"print({expression})"]
    write_notebook(cluster.notebook_directory / "analysis.ipynb", sources)
    for threshold in (30, 32.5):
        (cluster.notebook_directory / "settings.py").write_text(f"THRESHOLD = {threshold}\n")
        result = cluster.require_command("run", "analysis.ipynb")
    return "32.5", get_last_line(result)


run_scenario(check_edit)
