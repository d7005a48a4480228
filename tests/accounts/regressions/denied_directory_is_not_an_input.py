"""Work that could not list a directory is reused for a colleague who can, and after the permission is granted.

Trigger: bob runs a cell that walks a data directory with os.walk. He may not list one subdirectory, so his mean covers
  half of the files. alice, who may list it, runs the same cell. Then the subdirectory gets mode 0755, and bob runs the
  cell again. No task, worker or service account takes part.
Effect: both runs restore bob's partial mean of 10.0. A fresh run gives 20.0.
Cause: tracing/recording/input_set.py, InputSet.add_read, records the open of a directory as a probe, also when it
  fails with EACCES. No listing follows, so the cell depends only on the directory's existence and is not volatile.
--control leaves out bob's first run. Needs root and `setpriv`; other accounts must be able to run this Python.
"""

# requires: accounts

import os

from tests.support.scenarios.deployment import Account, Deployment
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in

DATA_GROUP_ID = 61200
CELL = """import os, pathlib
values = [float(pathlib.Path(parent, name).read_text()) for parent, _, names in os.walk(%r) for name in names]
print(sum(values) / len(values))"""


def check_listing(cluster):
    cluster.start_cluster("--stores", 2, "--workers", 0)
    data_directory = cluster.root / "data"
    for year, value in {"2020": 10, "2021": 30}.items():
        (data_directory / year).mkdir(parents=True)
        (data_directory / year / "tas.txt").write_text(str(value))
    os.chown(data_directory / "2021", 0, DATA_GROUP_ID)
    (data_directory / "2021").chmod(0o750)
    alice, bob = Account(cluster, "alice", 61002, [DATA_GROUP_ID]), Account(cluster, "bob", 61003)
    sources = [CELL % str(data_directory)]
    if not IS_CONTROL:
        bob.run_cells("analysis", sources)
    alice_mean = alice.run_cells("analysis", sources).stdout.strip()
    (data_directory / "2021").chmod(0o755)
    bob_mean = bob.run_cells("analysis", sources).stdout.strip()
    return "alice=20.0 bob_after_chmod=20.0", f"alice={alice_mean} bob_after_chmod={bob_mean}"


run_in(Deployment, check_listing)
