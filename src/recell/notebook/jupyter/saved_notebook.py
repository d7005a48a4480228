"""The file of the notebook that this kernel serves, as its front end last saved it."""

import os

from recell.formats.errors import InvalidInputError
from recell.notebook.document import Document, read_document


class SavedNotebook:
    """Jupyter Server names the file in JPY_SESSION_NAME, and starts the kernel in its directory."""

    def __init__(self, directory: str) -> None:
        file_name = os.path.basename(os.environ.get("JPY_SESSION_NAME", ""))
        self.path = os.path.join(directory, file_name if file_name.endswith(".ipynb") else "untitled.ipynb")
        self._document: Document | None = None
        self._signature = (0, 0)

    def load_document(self) -> Document | None:
        """Return the notebook without outputs, or None if the file is missing or invalid."""
        try:
            status = os.stat(self.path)
            if self._signature != (status.st_mtime_ns, status.st_size):
                self._document = read_document(self.path)
                self._document.clear_outputs()
                self._signature = (status.st_mtime_ns, status.st_size)
        except (OSError, InvalidInputError):
            return None
        return self._document

    def list_cell_ids(self) -> list[str]:
        document = self.load_document()
        return [cell.get("id", "") for cell in document.code_cells] if document else []
