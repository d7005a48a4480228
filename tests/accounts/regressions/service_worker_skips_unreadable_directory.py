"""Under a service account, a task silently omits a directory that only its user can list.

Trigger: the workers run under a service account, as docs/security.md recommends. One subdirectory of the data has
  mode 0750 and a group that the user has and the service account lacks. A task lists the data with glob.glob,
  os.walk or Path.rglob, all of which ignore a directory that they cannot list. So do fsspec's glob and `find`.
Effect: the run exits with 0 and the mean of half of the files. For os.walk and rglob there is no notice, and the wrong
  result is saved and restored in later runs.
Cause: tracing/recording/input_set.py: InputSet.add_listing only marks a failed listing as volatile, and
  InputSet.add_read records the denied open of a directory as a mere probe. Neither sets `denied_path`, so
  execution/worker/abandonment.py does not move the task to the private worker.
--control gives the service account that group. Needs root and `setpriv`; other accounts must be able to run this
Python.
"""

# requires: accounts

import os

from tests.support.scenarios.deployment import Account, Deployment
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in

DATA_GROUP_ID = 61200
DEFINITIONS = """import glob, os, pathlib, recell
@recell.task
def compute_mean(root, method):
    if method == "glob":
        paths = glob.glob(f"{root}/*/*.txt")
    elif method == "walk":
        paths = [f"{parent}/{name}" for parent, _, names in os.walk(root) for name in names]
    else:
        paths = list(pathlib.Path(root).rglob("*.txt"))
    return sum(float(pathlib.Path(path).read_text()) for path in paths) / len(paths)"""


def check_listing(cluster):
    cluster.start_cluster("--stores", 2, "--workers", 0)
    data_directory = cluster.root / "data"
    for year, value in {"2020": 10, "2021": 30}.items():
        (data_directory / year).mkdir(parents=True)
        (data_directory / year / "tas.txt").write_text(str(value))
    os.chown(data_directory / "2021", 0, DATA_GROUP_ID)
    (data_directory / "2021").chmod(0o750)
    Account(cluster, "service", 61001, [DATA_GROUP_ID] if IS_CONTROL else []).start_worker()
    alice = Account(cluster, "alice", 61002, [DATA_GROUP_ID])
    methods = ["glob", "walk", "rglob"]
    calls = [f"print(compute_mean.submit('{data_directory}', '{method}').result())" for method in methods]
    means = alice.run_cells("analysis", [DEFINITIONS, *calls]).stdout.split()
    return dict.fromkeys(methods, "20.0"), dict(zip(methods, means, strict=False))


run_in(Deployment, check_listing)
