"""Finding a file that a task has staged, or that a sandbox holds."""

import contextlib
import os

from recell.tracing.files.states import TEMPORARY_PREFIX
from recell.tracing.scope import state, suspend_tracing


def locate_output(path: str | os.PathLike[str]) -> str:
    """Return where an untraced thread finds `path`, which the current or latest task may have staged."""
    if state.sandbox:
        from recell.tracing.sandbox.files import locate_file

        return locate_file(os.fspath(path))
    if not state.staging_directory:
        return os.fspath(path)
    with suspend_tracing():
        from recell.tracing.outputs.staging_area import find_staged_file

        return find_staged_file(state.staging_directory, os.path.realpath(path)) or os.fspath(path)


def is_file_replaced(path: str, opened_status: os.stat_result, is_task: bool) -> bool:
    """Return whether `path` no longer leads to the open file with `opened_status`.

    A task's removed file does not count, because its result then fails at a read.
    """
    location = locate_output(path) if is_task else path
    try:
        with suspend_tracing() if is_task else contextlib.nullcontext():
            if os.path.samestat(opened_status, os.stat(location)):
                return False
            # The end of staging copies a staged file to `path`.
            return not (is_task and location == path and _is_open_staged_file(opened_status))
    except OSError:
        return not is_task


def _is_open_staged_file(status: os.stat_result) -> bool:
    for name in os.listdir("/proc/self/fd"):
        with contextlib.suppress(OSError):
            if os.path.samestat(status, os.fstat(int(name))):
                target = os.readlink(f"/proc/self/fd/{name}")
                is_in_area = target.startswith(os.path.realpath(state.staging_directory))
                return is_in_area or TEMPORARY_PREFIX in target
    return False
