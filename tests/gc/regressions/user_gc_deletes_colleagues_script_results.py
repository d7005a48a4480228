"""An ordinary user's `gc --keep-unused 0s` deleted the results that a colleague's script had saved seconds before.

The cluster has the default limits. --control has the administrator set `--min-retention 3d` first.
"""

from tests.support.scenarios.deployment import Deployment
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in

SAVE_VALUE = "import pickle, recell; pickle.dump(recell.put(b'7' * 100_000), open('value.pickle', 'wb'))"
READ_VALUE = "import pickle; print(len(pickle.load(open('value.pickle', 'rb')).result()))"


def check_script_results(cluster):
    cluster.start_cluster("--stores", 2, "--workers", 1)
    for user in ("alice", "bob"):
        cluster.require_command("credential", "issue", user, "-o", cluster.root / f"{user}.toml")
    if IS_CONTROL:
        cluster.require_command("limits", "--min-retention", "3d")
    cluster.environment["RECELL_CLUSTER"] = str(cluster.root / "alice.toml")
    samples = cluster.map_samples()
    cluster.get_python_output("-c", SAVE_VALUE)
    cluster.run_command("gc", "--keep-unused", "0s", RECELL_CLUSTER=cluster.root / "bob.toml")
    actual = {
        "pickled value": get_last_line(cluster.run_python("-c", READ_VALUE)),
        "changed results": sum(old != new for old, new in zip(samples, cluster.map_samples(), strict=True)),
    }
    return {"pickled value": "100000", "changed results": 0}, actual


run_in(Deployment, check_script_results)
