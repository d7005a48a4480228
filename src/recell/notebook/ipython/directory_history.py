"""The directories to which `%cd -` and `%popd` return, as a setting."""

import contextlib
import json
import os
from collections.abc import Iterator
from pathlib import Path

from recell.notebook.ipython.tracked_shell import TrackedShell

DIRECTORY_HISTORY = "the history of %cd and %pushd"


class DirectoryHistory:
    """Its paths are absolute, so a cell that changes it depends on the notebook's `directory`."""

    def __init__(self, shell: TrackedShell, directory: str) -> None:
        self._shell = shell
        self._default = json.dumps([[directory], []]).encode()
        self._applied = b""
        self._install_value(b"")

    def apply_settings(self, settings: dict[str, bytes]) -> None:
        if (value := settings.get(DIRECTORY_HISTORY, b"")) != self._applied:
            self._install_value(value)

    @contextlib.contextmanager
    def use_settings(self, settings: dict[str, bytes]) -> Iterator[None]:
        present, applied = self._encode_value(), self._applied
        self._install_value(settings.get(DIRECTORY_HISTORY, b""))
        try:
            yield
        finally:
            self._install_value(present)
            self._applied = applied

    def capture_changes(self) -> tuple[dict[str, bytes], set[str]]:
        if (value := self._encode_value()) == self._applied:
            return {}, set()
        self._applied = value
        return {DIRECTORY_HISTORY: value}, {DIRECTORY_HISTORY}

    def _encode_value(self) -> bytes:
        lists = self._shell.namespace.get("_dh", []), self._shell.dir_stack
        value = json.dumps([[os.path.expanduser(path) for path in paths] for paths in lists]).encode()
        return b"" if value == self._default else value

    def _install_value(self, value: bytes) -> None:
        history, self._shell.dir_stack[:] = json.loads(value or self._default)
        self._shell.namespace.get("_dh", [])[:] = map(Path, history)
        self._applied = value
