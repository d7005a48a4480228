"""The worker's side of tracing/outputs/orphaned_files.py."""

import contextlib
import os

import psutil

from recell.execution.child.descendants import list_process_trees
from recell.tracing.outputs.orphaned_files import ORPHAN_ATTRIBUTE


def list_written_files(process_ids: list[int]) -> list[str]:
    """Return the /proc links of the files that the process trees of `process_ids` have open for writing."""
    links = []
    for member_id in list_process_trees(process_ids):
        with contextlib.suppress(psutil.Error, OSError):
            links += [
                f"/proc/{member_id}/fd/{file.fd}"
                for file in psutil.Process(member_id).open_files()
                if file.flags & os.O_ACCMODE != os.O_RDONLY
            ]
    return links


class OrphanMarks:
    """Holds an O_PATH descriptor of each marked inode, because its path may be renamed or replaced."""

    def __init__(self) -> None:
        self._descriptors: dict[tuple[int, int], int] = {}

    def set_marks(self, paths: list[str]) -> None:
        """Mark the files `paths`, and remove the marks of all others."""
        previous, self._descriptors = self._descriptors, {}
        for path in paths:
            with contextlib.suppress(OSError), contextlib.ExitStack() as cleanup:
                descriptor = os.open(path, os.O_PATH)
                cleanup.callback(os.close, descriptor)
                status = os.fstat(descriptor)
                if (inode := (status.st_dev, status.st_ino)) in previous:
                    self._descriptors[inode] = previous.pop(inode)
                elif inode not in self._descriptors:
                    os.setxattr(f"/proc/self/fd/{descriptor}", ORPHAN_ATTRIBUTE, b"")
                    self._descriptors[inode] = descriptor
                    cleanup.pop_all()
        for descriptor in previous.values():
            with contextlib.suppress(OSError):
                os.removexattr(f"/proc/self/fd/{descriptor}", ORPHAN_ATTRIBUTE)
            os.close(descriptor)
