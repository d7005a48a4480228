"""Compares a path of this machine with the root-relative subjects of a checkpoint.

A checkpoint does not record its notebook's directory, so a relative subject matches by its last components.
"""

import os
from pathlib import Path

from recell.formats.content import get_digest
from recell.formats.errors import InvalidInputError
from recell.formats.file_content import hash_file


class NamedPath:
    """A file or directory that a user named. It need not exist."""

    def __init__(self, path: str) -> None:
        self.path = os.path.abspath(path)
        self._aliases = {self.path, os.path.realpath(path)}
        components = [Path(alias).parts[1:] for alias in self._aliases]
        self._suffixes = {"/".join(parts[start:]) for parts in components for start in range(len(parts))}

    def find_member(self, subject: str) -> str | None:
        """Return "" if `subject` may be this path, its relative path if it may be below it, or else None."""
        is_absolute = subject.startswith("/")
        candidates = self._aliases if is_absolute else self._suffixes
        prefix = path = subject if is_absolute else strip_root(subject)
        while prefix:
            if prefix in candidates:
                return path[len(prefix) + 1 :]
            prefix = prefix.rpartition("/")[0]
        return None


def strip_root(subject: str) -> str:
    """Return the part of `subject` that is the same wherever its root is."""
    path = subject.partition("/")[2]
    while path.startswith("../"):
        path = path[3:]
    return path


def compute_file_digest(path: str) -> bytes:
    try:
        return get_digest(hash_file(path))
    except OSError as error:
        raise InvalidInputError(f"Cannot read {path}: {error.strerror}") from error
