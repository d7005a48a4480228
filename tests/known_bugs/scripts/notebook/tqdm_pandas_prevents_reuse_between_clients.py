"""After a threshold edit, `recell run` executes every pandas cell of a notebook that was saved in Jupyter.

Promise: the kernel shares results with `recell run` ().
Trigger: `from tqdm.auto import tqdm` and `tqdm.pandas()`. The control imports from `tqdm`.
Cause: `tqdm.auto` selects another class in each client. The replay of cell 1 therefore changes pandas differently,
which counts for every user of pandas, also one that never calls `progress_apply`.
"""

# requires: tqdm

from tests.support.scenarios.kernels import JupyterSite
from tests.support.scenarios.script import IS_CONTROL, require_within
from tests.support.scenarios.workspace import run_in

SOURCES = [
    f"import time\nimport pandas as pd\nfrom {'tqdm' if IS_CONTROL else 'tqdm.auto'} import tqdm\ntqdm.pandas()",
    "time.sleep(1.5)\nvalues = pd.Series([1, 4, 9])",
    "count = int((values > THRESHOLD).sum())",
]


def get_results(site):
    original, edited = ([source.replace("THRESHOLD", value) for source in SOURCES] for value in "15")
    site.write_notebook(original)
    kernel = site.start_kernel()
    kernel.execute_cells(original)
    require_within(lambda: site.evaluate_in_checkpoint("checkpoint['count']") == "2", site.timeout)
    kernel.stop_kernel()
    site.write_notebook(edited)
    return ["restored", "executed"], site.run_notebook()[1][-2:]


run_in(JupyterSite, get_results)
