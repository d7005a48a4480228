"""A script that was over its quota got a plain ClusterError, because it had not imported QuotaExceededError.

--control imports the class first.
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
