"""Asks a worker which of the user's directories it cannot use, for `recell doctor`."""

import os
import tempfile

from recell.client.session import get_session
from recell.client.task import task
from recell.tracing.outputs.accounts import ACCOUNT_REMEDY, describe_user
from recell.tracing.outputs.free_space import measure_free_space
from recell.tracing.outputs.staging_area import MIN_LOCAL_FREE_SIZE
from recell.tracing.scope import suspend_tracing

WORKER_TIMEOUT = 10.0


def list_account_problems() -> list[str]:
    """Return a sentence for each problem that one worker has with the working directory or a data root."""
    view = get_session().file_view.get_view()
    ref = task(cache=False)(_examine_directories).submit([view.directory, *view.roots.values()])
    try:
        return list(ref.result(WORKER_TIMEOUT))
    except TimeoutError:
        ref.cancel()
        return [f"no worker was free within {WORKER_TIMEOUT:g} s to test its access to {view.directory}"]


def _examine_directories(directories: list[str]) -> list[str]:
    with suspend_tracing():
        worker = f"{describe_user(os.geteuid())} on {os.uname().nodename}"
        problems = [
            f"{worker} cannot read {directory}, so tasks that use it run on this machine. {ACCOUNT_REMEDY}"
            for directory in directories
            if not os.access(directory, os.R_OK | os.X_OK)
        ]
        if (free_size := measure_free_space(tempfile.gettempdir())) < MIN_LOCAL_FREE_SIZE:
            problems.append(
                f"{worker} has {free_size / 2**20:.0f} MiB free in TMPDIR={tempfile.gettempdir()}, "
                "so it stages written files beside their destinations, where it needs write permission"
            )
    return problems
