"""The worker's side of tracing/outputs/orphaned_files.py."""

import contextlib
import os
from collections.abc import Iterable

import psutil

from recell.execution.child.descendants import list_process_trees
from recell.formats.trace import AbandonedFile
from recell.tracing.outputs.orphaned_files import ORPHAN_ATTRIBUTE, hash_path


def list_written_files(process_ids: list[int]) -> dict[str, int]:
    """Return, by /proc link, the flags of the files that the trees of `process_ids` have open for writing."""
    flags_by_link: dict[str, int] = {}
    for member_id in list_process_trees(process_ids):
        with contextlib.suppress(psutil.Error, OSError):
            flags_by_link |= {
                f"/proc/{member_id}/fd/{file.fd}": file.flags
                for file in psutil.Process(member_id).open_files()
                if file.flags & os.O_ACCMODE != os.O_RDONLY
            }
    return flags_by_link


def describe_written_files(process_id: int, writer: str) -> list[AbandonedFile]:
    files = []
    for link, flags in list_written_files([process_id]).items():
        with contextlib.suppress(OSError):
            if (status := os.stat(link)).st_nlink:
                files.append(AbandonedFile(status.st_ino, hash_path(link), bool(flags & os.O_APPEND), writer))
    return files


class OrphanMarks:
    """Holds an O_PATH descriptor of each marked inode, because its path may be renamed or replaced."""

    def __init__(self) -> None:
        self._descriptors: dict[tuple[int, int], int] = {}

    def set_marks(self, paths: Iterable[str]) -> None:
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
