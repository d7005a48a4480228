"""The paths of `logging.FileHandler`s, as a setting on which only the cells that read one depend.

The state of `logging`, on which every cell depends, omits these paths, since they may have timestamps.
"""

import contextlib
import logging
import os
import sys
from collections.abc import Iterator

from recell.formats.digest import hash_parts
from recell.formats.module_names import get_package
from recell.tracing.hooks.callers import is_library_import

LOG_PATHS = "the path of a log file"
_ATTRIBUTE_NAME = "baseFilename"


class LogPaths:
    """There is one per process. It is the descriptor of `FileHandler.baseFilename`.

    A path below `directory` is relative in the setting, so that a copy of the notebook matches.
    """

    def __init__(self, directory: str) -> None:
        self._prefix = os.path.join(directory, "")
        # A digest of all paths that cells have assigned, in order.
        self._applied = self._digest = b""
        self._is_read = False
        setattr(logging.FileHandler, _ATTRIBUTE_NAME, property(self._get_path, self._set_path))

    def apply_settings(self, settings: dict[str, bytes]) -> None:
        self._applied = self._digest = settings.get(LOG_PATHS, b"")
        self._is_read = False

    @contextlib.contextmanager
    def use_settings(self, settings: dict[str, bytes]) -> Iterator[None]:
        """Apply `settings` temporarily, leaving no trace in what is captured."""
        tracked = self._applied, self._digest, self._is_read
        try:
            self.apply_settings(settings)
            yield
        finally:
            self._applied, self._digest, self._is_read = tracked

    def capture_changes(self) -> tuple[dict[str, bytes], set[str]]:
        """Return the changed settings, and the names of those whose earlier value had an effect."""
        changes = {LOG_PATHS: self._digest} if self._digest != self._applied else {}
        read_names = {LOG_PATHS} if changes or self._is_read else set()
        self._applied, self._is_read = self._digest, False
        return changes, read_names

    def _get_path(self, handler: logging.FileHandler) -> object:
        frame = sys._getframe(1)
        if frame.f_code is logging.FileHandler.__repr__.__code__ and frame.f_back:
            frame = frame.f_back
        self._is_read |= get_package(dict.get(frame.f_globals, "__name__")) not in ("logging", "recell")
        if _ATTRIBUTE_NAME not in vars(handler):
            raise AttributeError(f"{type(handler).__name__!r} object has no attribute {_ATTRIBUTE_NAME!r}")
        return vars(handler)[_ATTRIBUTE_NAME]

    def _set_path(self, handler: logging.FileHandler, path: object) -> None:
        vars(handler)[_ATTRIBUTE_NAME] = path
        if not is_library_import():
            self._digest = hash_parts(self._digest, os.fsencode(str(path).removeprefix(self._prefix)))
