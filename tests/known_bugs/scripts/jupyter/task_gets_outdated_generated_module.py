"""A task writes a parameter module and imports it, and fails if the client has imported another version.

A plain call returns the edited threshold. The task's import is refused with an error that names `runpy.run_path`.
Trigger: the task writes `parameters.py` before its import statement. With `--path`, it puts a directory on `sys.path`
whose module has the name of one beside the notebook. The control uses `runpy.run_path`.
Cause: the client imports the local modules that a task's import statements name, unless the task sets an environment
variable. Importing the new file too would leave two versions of the module in the task.
"""

import sys

from harness import IS_CONTROL, run_scenario

USES_PATH = "--path" in sys.argv
SELECTION = (
    "sys.path.insert(0, str(threshold)); path = f'{threshold}/parameters.py'"
    if USES_PATH
    else "pathlib.Path(path := 'parameters.py').write_text(f'THRESHOLD = {threshold}')"
)
DEFINITION = f"""import pathlib, recell, runpy, sys
@recell.task
def run_model(threshold):
    {SELECTION}
    {"THRESHOLD = runpy.run_path(path)['THRESHOLD']" if IS_CONTROL else "from parameters import THRESHOLD"}
    return THRESHOLD"""


def get_results(site):
    for directory, threshold in {".": 30, "30": 30, "32.5": 32.5}.items() if USES_PATH else ():
        site.write_file(f"{directory}/parameters.py", f"THRESHOLD = {threshold}")
    for threshold in (30, 32.5):
        site.write_notebook([DEFINITION, f"print(run_model.submit({threshold}).result())"])
        actual = site.run_notebook()[0]
    return site.start_kernel("python3").execute_cells([DEFINITION, "print(run_model(32.5))"]).output, actual


run_scenario(get_results)
