"""The file of the notebook that this kernel serves, as its front end last saved it.

Jupyter Server names the file in JPY_SESSION_NAME, and starts the kernel in its directory. A restart keeps the
working directory, even if the file has moved. The server does not tell a running kernel of a rename, after
which the next new notebook takes the name Untitled.ipynb again.
The server saves a notebook in place and renames it with rename(2), so the inode identifies it. This module
keeps a descriptor of that inode, and asks /proc for its present path.
"""

import contextlib
import os
import threading

from recell.formats.errors import InvalidInputError
from recell.notebook.document import Document, read_document


class SavedNotebook:
    """`path` is where `load_document` last found the file, and `inode` is its number or 0."""

    def __init__(self, directory: str) -> None:
        session_directory, file_name = os.path.split(session_name := os.environ.get("JPY_SESSION_NAME", ""))
        if os.path.isabs(session_name) and os.path.isfile(session_name):
            directory = os.path.realpath(session_directory)
        self.path = os.path.join(directory, file_name if file_name.endswith(".ipynb") else "untitled.ipynb")
        self._document: Document | None = None
        self._cell_indices: dict[str, int] = {}
        self._signature = (0, 0)
        self._descriptor: int | None = None
        self._resolved_path, self.inode = "", 0
        self._lock = threading.Lock()
        with contextlib.suppress(OSError):
            self._follow_rename()

    def load_document(self) -> Document | None:
        """Return the notebook without outputs, or None if the file is missing or invalid.

        The result is the same object for as long as the file is unchanged.
        """
        with self._lock, contextlib.suppress(OSError, InvalidInputError):
            status = self._follow_rename()
            if self._signature != (status.st_mtime_ns, status.st_size):
                self._document = read_document(self.path)
                self._document.clear_outputs()
                cells = enumerate(self._document.code_cells)
                self._cell_indices = {cell["id"]: index for index, cell in cells if cell.get("id")}
                self._signature = (status.st_mtime_ns, status.st_size)
            return self._document
        return None

    def get_cell_indices(self) -> dict[str, int]:
        """Return the index of each code cell that has an id."""
        return self._cell_indices if self.load_document() else {}

    def _follow_rename(self) -> os.stat_result:
        """Update `path`. An inode that was deleted, or renamed to a backup, was replaced at the old path."""
        if self._descriptor is not None:
            present_path = os.readlink(f"/proc/self/fd/{self._descriptor}")
            if present_path != self._resolved_path and present_path.endswith(".ipynb"):
                self.path = present_path
        previous_descriptor, self._descriptor = self._descriptor, os.open(self.path, os.O_PATH)
        if previous_descriptor is not None:
            os.close(previous_descriptor)
        self._resolved_path = os.readlink(f"/proc/self/fd/{self._descriptor}")
        self.inode = (status := os.fstat(self._descriptor)).st_ino
        return status
