"""The worker's side of tracing/outputs/orphaned_files.py."""

import contextlib
import os

import psutil

from recell.execution.child.descendants import list_process_trees
from recell.tracing.outputs.orphaned_files import ORPHAN_ATTRIBUTE


class OrphanMarks:
    def __init__(self) -> None:
        self._paths: set[str] = set()

    def mark_open_files(self, process_id: int) -> None:
        """Mark the files that `process_id` and its descendants only write, other than by appending."""
        for member_id in list_process_trees([process_id]):
            with contextlib.suppress(psutil.Error, OSError):
                for file in psutil.Process(member_id).open_files():
                    is_write_only = file.flags & (os.O_ACCMODE | os.O_APPEND) == os.O_WRONLY
                    if is_write_only and file.path not in self._paths:
                        # By descriptor, because the path may already name a later run's file.
                        with contextlib.suppress(OSError):
                            os.setxattr(f"/proc/{member_id}/fd/{file.fd}", ORPHAN_ATTRIBUTE, b"")
                            self._paths.add(file.path)

    def remove_marks(self) -> None:
        while self._paths:
            with contextlib.suppress(OSError):
                os.removexattr(self._paths.pop(), ORPHAN_ATTRIBUTE)
