"""Predicts the failures of a system call that its recorded input does not explain.

The supervisor never sees the result of a call that the kernel runs, and work may catch the error.
"""

import contextlib
import os
import resource

from recell.formats.trace import Account
from recell.tracing.locations.paths import iterate_ancestors
from recell.tracing.outputs.accounts import has_permission, is_denied, is_foreign


class AccessChecks:
    """`account` is that of a task's user, or None for a cell."""

    def __init__(self, account: Account | None) -> None:
        self._account = account
        self._searchable_directories: set[str] = set()

    def is_denied(self, path: str, mode: int) -> bool:
        """Return whether this process or `account` lacks the `os.access` permission `mode` for `path`."""
        if is_foreign(self._account):
            physical_path = os.path.realpath(path)
            parents = {*iterate_ancestors(path), *iterate_ancestors(physical_path)}
            for parent in parents - self._searchable_directories:
                if is_denied(self._account, parent, os.X_OK):
                    return True
                self._searchable_directories.add(parent)
            if mode == os.X_OK and os.path.isfile(path):
                return not (os.access(path, mode) and has_permission(self._account, path, mode))
            return is_denied(self._account, physical_path, mode)
        return not os.access(path, mode) and os.path.exists(path)


def has_exhausted_descriptors(thread_id: int) -> bool:
    """Return whether an open by `thread_id` fails with EMFILE."""
    with contextlib.suppress(OSError):
        limit = resource.prlimit(thread_id, resource.RLIMIT_NOFILE)[0]
        os.readlink(f"/proc/{thread_id}/fd/{limit - 1}")
        return len(os.listdir(f"/proc/{thread_id}/fd")) >= limit
    return False
