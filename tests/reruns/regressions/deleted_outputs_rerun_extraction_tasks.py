"""After the outputs are deleted, a threshold edit executes the tasks that extracted archives into them.

Promise: deleted outputs are restored (docs/outputs.md).
Trigger: the directories existed when the tasks last executed, as after any edit of the task. The control deletes them
before that execution too. `zipfile` and `tarfile` behave like `shutil.unpack_archive`, also in a cell.
Cause: these call `makedirs` only after a probe of the parent, so the saved effects do not create it, and
`find_missing_parent` rejects the result. The task then executes as if it had `cache=False`, which the status line
claims, and is not saved, so each later deletion executes it again.
"""

import shutil

from tests.support.scenarios.kernels import JupyterSite
from tests.support.scenarios.script import IS_CONTROL, SetupError
from tests.support.scenarios.workspace import run_in

SOURCES = [
    """import recell, shutil
@recell.task
def extract_archive(index):
    shutil.unpack_archive('tiles.zip', f'output/{index}')
    return index * SCALE
values = extract_archive.map(range(3)).result()""",
    "print(sum(values) > THRESHOLD)",
]


def run_version(site, scale, threshold):
    site.write_notebook([item.replace("SCALE", scale).replace("THRESHOLD", threshold) for item in SOURCES])
    output, statuses = site.run_notebook()
    if not statuses:
        raise SetupError(output)
    return statuses[0]


def get_results(site):
    site.write_file("source/tiles/a.txt", "1")
    shutil.make_archive(site.directory / "tiles", "zip", site.directory / "source")
    run_version(site, "1", "1")
    if IS_CONTROL:
        shutil.rmtree(site.directory / "output")
    run_version(site, "2", "1")
    statuses = []
    for threshold in "23":
        shutil.rmtree(site.directory / "output")
        statuses.append(run_version(site, "2", threshold))
    return ["restored", "restored"], statuses


run_in(JupyterSite, get_results)
