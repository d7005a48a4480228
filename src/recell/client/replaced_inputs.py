"""Keeps a parent task from replacing the inputs of its nested tasks twice.

A parent publishes their files before its own result is saved, so its next attempt would read those files.
"""

import contextlib
from collections.abc import Iterator, Sequence

from recell.execution.task_context import get_task_context
from recell.formats.trace import EffectKind, FileEffect, View
from recell.formats.volatility import VolatileReason
from recell.tracing.files.digests import FileDigests
from recell.tracing.files.states import get_status
from recell.tracing.locations.paths import PathMapper
from recell.tracing.outputs.permissions import REPLACES_INPUT
from recell.tracing.outputs.update_gate import UpdatedFile, UpdateRequest, describe_file, process_gates
from recell.tracing.scope import suspend_tracing


@contextlib.contextmanager
def guard_replaced_inputs(effects: Sequence[FileEffect], view: View, digests: FileDigests) -> Iterator[None]:
    """Enclose the publication of `effects`. A task is killed if an earlier attempt has replaced an input."""
    if (context := get_task_context()) is None or view.sandbox:
        yield
        return
    subjects = (item.path for item in effects if item.kind is EffectKind.WRITE and item.mode & REPLACES_INPUT)
    files = {path: _describe_path(path) for path in map(PathMapper(view).require_path, subjects)}
    for path, file in files.items():
        # Attempts compare contents, because one that has created the file again may repeat the rewrite.
        if path not in context.replaced_digests:
            with suspend_tracing():
                (version,) = digests.get_versions([path])
            context.replaced_digests[path] = version.digest if version else file.signature_digest
        first_version = UpdatedFile(file.path_digest, context.replaced_digests[path])
        for gate in process_gates:
            gate.wait_for_permission(UpdateRequest.INPUT_REPLACEMENT, first_version)
    try:
        yield
    finally:
        if path := next((path for path, file in files.items() if _describe_path(path) != file), ""):
            if not context.has_nested_changes:
                context.volatile_reasons.append(VolatileReason(f"ran a task that replaced its input {path}"))
            context.has_nested_changes = True


def _describe_path(path: str) -> UpdatedFile:
    with suspend_tracing():
        return describe_file(path, get_status(path))
