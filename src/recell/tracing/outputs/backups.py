"""Keeps the files that reused work replaces or deletes, unless the store has their content."""

import contextlib
import os
import shutil

from recell.formats.content import MAX_INLINE_SIZE, ContentStore, make_stored_content
from recell.formats.trace import View
from recell.tracing.files.signatures import get_file_size
from recell.tracing.files.snapshot import FileSnapshot


class Backups:
    """`paths` are the copies made so far."""

    def __init__(self, view: View, store: ContentStore, files: FileSnapshot) -> None:
        self.paths: list[str] = []
        self._view, self._store, self._files = view, store, files

    def save_files(self, paths: list[str]) -> None:
        """Back up the regular files at `paths`."""
        if not paths:
            return
        self._files.discard_stamps(paths)
        versions = {
            path: item for path, item in zip(paths, self._files.get_versions(paths), strict=True) if item
        }
        digests = {path: version.digest for path, version in versions.items()}
        sizes = {path: get_file_size(version.signature) for path, version in versions.items()}
        contents = {
            path: make_stored_content(digest, sizes[path])
            for path, digest in digests.items()
            if sizes[path] > MAX_INLINE_SIZE
        }
        missing = set(self._store.find_missing(list(contents.values()))) if contents else set()
        home = os.path.expanduser(self._view.environ.get("RECELL_HOME") or "~/.recell")
        for path in paths:
            if path not in contents or contents[path] in missing:
                directory = os.path.join(home, "backups", digests.get(path, os.urandom(8))[:8].hex())
                os.makedirs(directory, 0o700, exist_ok=True)
                with contextlib.suppress(FileNotFoundError):
                    self.paths.append(shutil.copy2(path, directory))
