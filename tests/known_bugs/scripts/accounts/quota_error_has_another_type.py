"""A script that is over its quota gets a plain ClusterError, not the documented QuotaExceededError.

Symptom: the type of the exception is `ClusterError`, so a pipeline cannot tell a quota from any other fault of the
  cluster. `recell.QuotaExceededError` does not exist either.
Trigger: plain use.
Cause (verified by the control): rpc/errors.py, `decode_error`, rebuilds only classes that the process has imported, and no
  client module imports cluster/limits.py. The product's test imports it itself.
--control imports the module that defines the class first.
"""

import time

from tests.support.scenarios.deployment import Deployment
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in

SUBMIT_TASK = f"""
import recell{", recell.cluster.limits" * IS_CONTROL}
try:
    print(recell.task(lambda: 6 * 7).submit().result())
except Exception as error:
    print(type(error).__name__)
"""


def check_error_type(cluster):
    cluster.start_cluster("--stores", 2, "--workers", 1)
    cluster.commit_notebook("analysis")
    cluster.require_command("limits", "--default-quota", "100K")
    cluster.require_command("usage")
    time.sleep(5)  # The store nodes poll the limits every 2 s.
    return "QuotaExceededError", cluster.get_python_output("-c", SUBMIT_TASK)


run_in(Deployment, check_error_type)
