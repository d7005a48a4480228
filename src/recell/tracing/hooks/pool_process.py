"""Runs in each new process of a pool, which has no other hooks. It imports only standard modules.

The import system and `importlib.metadata` list a directory with the system calls of `os.listdir`. Here they
first try to open SEARCH_MARKER, which tells the supervisor that only modules and distributions are looked up.
"""

import os
import sys
from collections.abc import Callable
from importlib.machinery import FileFinder

SEARCH_MARKER = "/dev/null/recell-module-search"


def _try_to_open(path: str) -> None:
    try:  # noqa: SIM105
        os.close(os.open(path, os.O_RDONLY))
    except OSError:
        pass


def _mark_listings(owner: type, name: str) -> None:
    """Announce the directory that the method `name` of `owner` opens. The next open ends the announcement."""
    original: Callable[[object], object] | None = getattr(owner, name, None)
    if original is None or original.__name__ == "list_modules":
        return

    def list_modules(self: object) -> object:
        _try_to_open(SEARCH_MARKER)
        try:
            return original(self)
        finally:
            _try_to_open(os.devnull)

    setattr(owner, name, list_modules)


class _MetadataObserver:
    """Finds nothing. It is asked first, and by then `importlib.metadata` or its backport is loaded."""

    def find_spec(self, *arguments: object, **keywords: object) -> None:
        return None

    def find_distributions(self, *arguments: object, **keywords: object) -> tuple[()]:
        for name in ("importlib.metadata", "importlib_metadata"):
            if owner := getattr(sys.modules.get(name), "FastPath", None):
                _mark_listings(owner, "children")
        return ()


if __name__ == "__pool_process__":
    _mark_listings(FileFinder, "_fill_cache")
    sys.meta_path.insert(0, _MetadataObserver())
