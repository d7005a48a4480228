"""A task that selects a module with `sys.path.insert(1, directory)` silently gets another directory's module.

Promise: such a task fails (docs/tasks.md#limits), as it did before b6a6c39.
Trigger: the client can import another module of that name, from a directory that it appended to `sys.path`. The
control inserts at index 0, which raises the documented error. A Dask function gets the wrong module too.
Cause: `_find_replacement` searches only the entries before the notebook's directory, which is `sys.path[0]` in a task.
"""

from tests.support.scenarios.kernels import JupyterSite
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in

SOURCES = [
    "import sys, recell\nsys.path.append('reference')",
    f"""@recell.task
def get_sensitivity(directory):
    sys.path.insert({0 if IS_CONTROL else 1}, directory)
    import model
    return model.SENSITIVITY
print(get_sensitivity.submit('experiment').result())""",
]


def get_results(site):
    site.write_file("reference/model.py", "SENSITIVITY = 3.0")
    site.write_file("experiment/model.py", "SENSITIVITY = 4.5")
    site.write_notebook(SOURCES)
    output = site.run_notebook()[0]
    expected = "4.5 or the documented error"
    return expected, expected if output == "4.5" or "had already imported" in output else output


run_in(JupyterSite, get_results)
