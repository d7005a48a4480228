"""Recognizes an attempt whose outcome is due to its worker, and must be neither saved nor shown."""

import os

from recell.execution.messages import Failure, TaskGroup
from recell.formats.trace import EffectKind
from recell.tracing.files.states import get_status
from recell.tracing.outputs.accounts import ACCOUNT_REMEDY, describe_user, find_denied_input, is_foreign
from recell.tracing.outputs.handoff import find_existing_parent
from recell.tracing.recording.access_log import AccessLog


def find_abandonment(
    group: TaskGroup, log: AccessLog | None, is_saved: bool, has_modified_in_place: bool
) -> Failure | None:
    """Return the failure that tells the client how to submit the task again, or None if its outcome stands.

    A client checks the inputs of an outcome that `is_saved`. A task that met a permission error is never
    saved.
    """
    if log is None:
        return None
    if log.refusal:
        return Failure(f"Task {group.name}: {log.refusal}", has_modified_in_place=has_modified_in_place)
    view, denied_path = group.view, log.denied_path or ("" if is_saved else log.unverified_path)
    if not denied_path and not is_saved and is_foreign(view.account):
        denied_path = find_denied_input(log.inputs, view.account)
    if not denied_path and not log.staging_failure:
        return None
    worker = f"{describe_user(os.geteuid())} on {os.uname().nodename}"
    staging_directory, needs_own_account = "", True
    if denied_path:
        message = (
            f"Task {group.name} cannot use {denied_path} as {worker} in the way that your own process would. "
            + ACCOUNT_REMEDY
        )
    else:
        message = (
            f"Task {group.name} ran as {worker}, where its {log.staging_failure}. "
            "Free space there or at the destination, or start the workers with another TMPDIR"
        )
        staging_directory = _find_destination(log) or view.directory
        needs_own_account = is_foreign(view.account) and not os.access(staging_directory, os.W_OK)
    if has_modified_in_place or (log.connections and denied_path):
        message += ". It was not repeated, because it had already changed a file in place or used the network"
        return Failure(message, has_modified_in_place=True)
    return Failure(message, needs_own_account=needs_own_account, staging_directory=staging_directory)


def _find_destination(log: AccessLog) -> str:
    """Return the directory that will hold the largest file of `log`, or "" if it has none."""
    statuses = {
        write.path: get_status(write.source) for write in log.writes if write.kind is EffectKind.WRITE
    }
    sizes = {path: status.st_size for path, status in statuses.items() if status}
    return find_existing_parent(max(sizes, key=sizes.__getitem__)) if sizes else ""
