"""Under a service account, a task does not find an optional local module, and its wrong result is saved.

Trigger: the workers run under a service account, and the user's home directory has mode 0700. A task tests for a
  module beside the notebook with importlib.util.find_spec. An import statement and import_module are not affected.
Effect: the task takes the branch for an absent module, with no notice. With cache=False it moves to the private worker.
Cause (inferred): the task runs in an empty substitute for its directory. For a saved outcome,
  execution/worker/abandonment.py, find_abandonment, ignores `unverified_path` and leaves the check to the client, whose
  check of the inputs does not cover this module search.
--control gives the home directory mode 0755. Needs root and `setpriv`; other accounts must be able to run this Python.
"""

# requires: accounts

from tests.support.scenarios.deployment import Account, Deployment
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in

CELLS = [
    """import importlib.util, recell
@recell.task
def get_threshold(site):
    return 35 if importlib.util.find_spec(f"{site}_settings") else 30""",
    "print(get_threshold.submit('local').result())",
]


def check_import(cluster):
    cluster.start_cluster("--stores", 2, "--workers", 0)
    Account(cluster, "service", 61001).start_worker()
    alice = Account(cluster, "alice", 61002)
    (alice.home / "notebooks" / "local_settings.py").write_text("THRESHOLD = 35\n")
    alice.home.chmod(0o755 if IS_CONTROL else 0o700)
    return "35", alice.run_cells("analysis", CELLS).stdout.strip()


run_in(Deployment, check_import)
