"""`cancel` ends another notebook's detached run, and one name can have two detached runs.

--cancel     `recell cancel control/analysis` interrupts `warming/analysis` and exits with 0, if the name that was
             given has no detached run in this RECELL_HOME. A colleague's name, such as `bob/analysis`, does too.
--duplicate  `--detach` and `--detach --name <user>/analysis` both start, although both are runs of
             `<user>/analysis`. `recell cancel <user>/analysis` ends one of them and reports success.

Cause (read from the code): `RunDirectory.find_by_name` falls back to the last component of both names, also if
the given one has a prefix. `_create_directory` (cli/detached_runs.py) keys the directory by the option or the
file's stem, not by the notebook's name in the cluster.
"""

import getpass

from tests.support.scenarios.script import IS_CONTROL, select_case
from tests.support.scenarios.workspace import Workspace, run_in


def start_run(site, name=None):
    site.cleanup.callback(site.run_command, "cancel", name or "analysis")
    return site.run_command("run", "analysis.ipynb", "--detach", *(["--name", name] if name else []))


def cancel_other_name(site):
    start_run(site, "warming/analysis")
    result = site.run_command("cancel", "control/summary" if IS_CONTROL else "control/analysis")
    return {"is_cancelled": False}, {"is_cancelled": "Cancelled" in result.stdout}


def start_second_run(site):
    name = f"{getpass.getuser()}/analysis"
    start_run(site, name if IS_CONTROL else None)
    return {"is_started": False}, {"is_started": start_run(site, name).returncode == 0}


def run_scenario(site):
    site.write_notebook("analysis.ipynb", ["import time\ntime.sleep(100)"])
    return select_case({"--cancel": cancel_other_name, "--duplicate": start_second_run})(site)


run_in(Workspace, run_scenario)
