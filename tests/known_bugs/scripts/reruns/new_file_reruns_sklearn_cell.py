"""A cell that uses scikit-learn with `n_jobs=2` executes whenever a file appears beside the notebook.

Trigger: a new CSV file. The control has `n_jobs=1`.
Cause: in joblib's processes, `importlib.metadata` lists the working directory to find distributions. Its system calls
are those of an `os.listdir` by user code, so all names are an input.
"""

from tests.support.scenarios.kernels import JupyterSite
from tests.support.scenarios.script import IS_CONTROL, SetupError
from tests.support.scenarios.workspace import run_in

SOURCE = f"""from sklearn.linear_model import Ridge
from sklearn.model_selection import cross_val_score
scores = cross_val_score(Ridge(), [[item] for item in range(20)], list(range(20)), n_jobs={1 if IS_CONTROL else 2})"""


def get_results(site):
    site.write_notebook([SOURCE])
    if not site.run_notebook()[1]:
        raise SetupError("the first run failed")
    site.write_file("hot_days.csv", "1")
    return ["restored"], site.run_notebook()[1]


run_in(JupyterSite, get_results)
