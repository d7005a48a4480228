"""An edit of a library's value is missed if a thread imports another module of that library meanwhile.

Promise: no stale answer is served.
Trigger: a thread imports `scipy.stats` while the cell imports `scipy.constants` and assigns one of its values.
Cause: `LibraryWatch._has_running_import` delays the watch of all new modules of the package until no import of it
runs, so the assigned value counts as the initial state.
Control: the thread ends first.
"""

from tests.support.scenarios.kernels import JupyterSite
from tests.support.scenarios.script import IS_CONTROL, SetupError
from tests.support.scenarios.workspace import run_in

SETUP = "import dask, scipy, numpy as np\nscipy.__version__, dask.delayed(1);"
PATCH = """def patch_libraries():
    import dask.array.core, scipy.constants
    dask.array.core._HANDLED_FUNCTIONS[np.ptp] = lambda *arguments, **options: 42
    scipy.constants.g = {value}
import threading
thread = threading.Thread(target=lambda: __import__('scipy.stats'))
thread.start()
thread.join({timeout})
patch_libraries()
thread.join()
del thread"""
READER = "print(np.ptp(dask.array.ones(3)), scipy.constants.g)"


def get_results(site):
    outputs = []
    for value in (10, 11):
        site.write_notebook([SETUP, PATCH.format(value=value, timeout=None if IS_CONTROL else 0), READER])
        output, statuses = site.run_notebook()
        if not statuses:
            raise SetupError(output)
        outputs.append(output.split()[-1])
    return ["10", "11"], outputs


run_in(JupyterSite, get_results)
