"""A script that was over its quota got a plain ClusterError, because it had not imported QuotaExceededError.

--control imports the class first.
"""

from tests.support.scenarios.deployment import Deployment
from tests.support.scenarios.script import IS_CONTROL, require_within
from tests.support.scenarios.store_disks import count_users_over_quota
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
    require_within(lambda: count_users_over_quota(cluster), 120, 0.5)
    return "QuotaExceededError", cluster.get_python_output("-c", SUBMIT_TASK)


run_in(Deployment, check_error_type)
