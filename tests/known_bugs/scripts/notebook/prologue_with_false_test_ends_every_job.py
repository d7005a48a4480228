"""A `job_script_prologue` that works under dask-jobqueue ends every worker job, with an empty log.

Symptom: the cell fails with NoJobError, "5 jobs ended without connecting to the cluster; see their logs". Every log is
empty, and nothing names the prologue.
Trigger: any command of the prologue, or of a file that it sources, has a nonzero status. Here a site's setup file ends
with the usual `[ -d DIRECTORY ] && export ...`, and the directory is absent.
Cause (read from the code): server/batch/schedulers.py:Scheduler.render_script puts `set -e` before the commands. The
job script of dask-jobqueue has none, and the manual does not mention it. `--setup` and `--teardown` are under it too.
Control: the directory exists. In both cases the script first checks that dask-jobqueue's own cluster accepts the prologue.
Needs root, slurmctld, slurmd, munged, unshare and ip.
"""

# requires: slurm dask_jobqueue

from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import IS_CONTROL, enter_network_namespace, require_equal
from tests.support.scenarios.services import ServiceWorkspace
from tests.support.scenarios.workspace import run_in

CELLS = [
    """from dask_jobqueue import SLURMCluster
from distributed import Client
cluster = SLURMCluster(
    cores=2, processes=1, memory="2GiB", walltime="20", job_script_prologue=["source site.sh"],
    scheduler_options={"host": "127.0.0.1", "dashboard_address": None},
)
cluster.scale(jobs=1)
client = Client(cluster)""",
    "print(client.submit(abs, -1).result())",
]


def run_with_prologue(workspace):
    workspace.start_cluster(store_count=1, worker_count=0)
    workspace.start_slurm()
    workspace.write_file("site.sh", "export PROJECT=zanthe\n[ -d plugins ] && export PLUGINS=plugins\n")
    if IS_CONTROL:
        (workspace.directory / "plugins").mkdir()
    script = "\n".join([*CELLS, "client.close()", "cluster.close()"])
    require_equal(workspace.get_python_output("-c", script), "1", "the output with dask-jobqueue")
    workspace.write_notebook("analysis", CELLS)
    result = workspace.run_command("run", "analysis.ipynb", timeout=240)
    logs = "".join(path.read_text() for path in (workspace.home / "job-logs").glob("*"))
    actual = get_last_line(result)
    # An error that names the failed line is acceptable.
    return "1", f"{actual}; job logs: {logs[-200:]!r}", actual == "1" or "site.sh" in result.stderr + logs


enter_network_namespace()
run_in(ServiceWorkspace, run_with_prologue)
