"""Keeps the files that reused work replaces or deletes, unless the store has their content."""

import contextlib
import os
import shutil

from recell.formats.content import MAX_INLINE_SIZE, ContentStore, make_stored_content
from recell.formats.trace import View
from recell.tracing.file_digests import FileDigests


class Backups:
    """`paths` are the copies made so far."""

    def __init__(self, view: View, store: ContentStore, digests: FileDigests) -> None:
        self.paths: list[str] = []
        self._view, self._store, self._digests = view, store, digests

    def save_files(self, sizes: dict[str, int]) -> None:
        """Back up the regular files whose `sizes` are given by path."""
        digests = {
            path: version.digest
            for path, version in zip(sizes, self._digests.get_versions(list(sizes)), strict=True)
            if version
        }
        contents = {
            path: make_stored_content(digest, sizes[path])
            for path, digest in digests.items()
            if sizes[path] > MAX_INLINE_SIZE
        }
        missing = set(self._store.find_missing(list(contents.values()))) if contents else set()
        home = os.path.expanduser(self._view.environ.get("RECELL_HOME") or "~/.recell")
        for path in sizes:
            if path not in contents or contents[path] in missing:
                directory = os.path.join(home, "backups", digests.get(path, os.urandom(8))[:8].hex())
                os.makedirs(directory, 0o700, exist_ok=True)
                with contextlib.suppress(FileNotFoundError):
                    self.paths.append(shutil.copy2(path, directory))
