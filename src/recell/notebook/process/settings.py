"""The working directory, `sys.path`, the umask and environment variables as settings.

Restoring a cell applies them at once: they need no import, and they decide which inputs later cells see.
"""

import contextlib
import difflib
import json
import os
import posix
import sys
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

from recell.fingerprint.environment import get_library_directories
from recell.formats.digest import hash_parts
from recell.formats.errors import InvalidInputError
from recell.notebook.process.known_text import is_known_text
from recell.tracing.environment.variables import (
    copy_environ,
    get_variable_state,
    is_session_variable,
    withheld_variables,
)

WORKING_DIRECTORY = "working directory"
MODULE_PATH = "sys.path"
UMASK = "umask"

_ENVIRONMENT_PREFIX = "environment variable "
_UNSET = b"-"
_DIGEST_TAG = b"#"


class SearchBase(NamedTuple):
    """The working directory and `sys.path` at the start of a cell, to which its search paths are relative."""

    directory: str
    path: list[str]


def is_variable_setting(name: str) -> bool:
    return name.startswith(_ENVIRONMENT_PREFIX)


def is_process_setting(name: str) -> bool:
    return name in (WORKING_DIRECTORY, MODULE_PATH, UMASK) or is_variable_setting(name)


def get_variable_name(setting: str) -> str:
    return setting.removeprefix(_ENVIRONMENT_PREFIX)


def list_unsaved_variables(settings: Iterable[tuple[str, bytes]]) -> list[str]:
    """Return the names of those of `settings` that hold only the digest of an environment variable."""
    return sorted(
        {
            name
            for name, value in settings
            if name.startswith(_ENVIRONMENT_PREFIX) and value[:1] == _DIGEST_TAG
        }
    )


def decode_unsaved_variables(settings: Iterable[tuple[str, bytes]]) -> dict[str, bytes]:
    """Return the states of the environment variables of which `settings` hold only a digest."""
    return {
        get_variable_name(name): value.removeprefix(_DIGEST_TAG)
        for name, value in settings
        if is_variable_setting(name) and value.startswith(_DIGEST_TAG)
    }


def decode_variables(settings: Iterable[tuple[str, bytes]]) -> dict[str, str]:
    """Return the environment variables whose values `settings` hold."""
    return {
        get_variable_name(name): os.fsdecode(value[1:])
        for name, value in settings
        if is_variable_setting(name) and value.startswith(b"=")
    }


def encode_variables(names: Iterable[str]) -> tuple[tuple[str, bytes], ...]:
    """Return settings with the present values of the variables `names`. Saving needs `redact_variables`."""
    return tuple((_ENVIRONMENT_PREFIX + name, _encode_variable(os.environ.get(name))) for name in names)


class ProcessSettings:
    """Moves the process between sets of settings. The state at construction is the default."""

    def __init__(self, directory: str) -> None:
        self._directory = directory
        self._initial_environ = copy_environ()
        self._applied: dict[str, bytes] = {}
        # The values that this process has replaced by their digests.
        self._redacted_values: dict[bytes, bytes] = {}
        # Unknown until the first change, because reading the umask means setting it.
        self._initial_umask: int | None = None
        self._umask = b""
        self.take_snapshot()

    def apply_settings(self, settings: dict[str, bytes]) -> None:
        for name in self._applied.keys() | settings.keys():
            value = settings.get(name, b"")
            if value == self._applied.get(name, b""):
                continue
            if name == WORKING_DIRECTORY:
                self._enter_directory(os.path.join(self._directory, os.fsdecode(value)))
            elif name == UMASK:
                self._apply_umask(value)
            elif name == MODULE_PATH:
                self._apply_module_path(value)
            elif name.startswith(_ENVIRONMENT_PREFIX):
                value = self._redacted_values.get(value, value)
                variable_name = name.removeprefix(_ENVIRONMENT_PREFIX)
                withheld_variables.pop(variable_name, None)
                if value.startswith(_DIGEST_TAG):
                    withheld_variables[variable_name] = digest = value.removeprefix(_DIGEST_TAG)
                    # Readers of an unset variable fail, whereas they would accept another value.
                    is_equal = get_variable_state(variable_name, self._initial_environ) == digest
                    value = b"" if is_equal or is_session_variable(variable_name) else _UNSET
                self._apply_variable(variable_name, value)
        self._applied = dict(settings)

    def get_applied_value(self, name: str) -> bytes:
        return self._applied.get(name, b"")

    def list_changed_settings(self, settings: dict[str, bytes], assignments: dict[str, bytes]) -> list[str]:
        """Return the settings, except `sys.path`, that a cell with `assignments` changes after `settings`."""
        names = {name for name, value in self._applied.items() ^ settings.items() if value}
        names.update(name for name, value in assignments.items() if value != self._applied.get(name, b""))
        return sorted(
            name for name in names if name in (WORKING_DIRECTORY, UMASK) or is_variable_setting(name)
        )

    @contextlib.contextmanager
    def use_settings(self, settings: dict[str, bytes]) -> Iterator[None]:
        """Apply `settings` temporarily. Changes that were not captured yet are restored as well."""
        applied, directory, path, environ = self._applied, os.getcwd(), list(sys.path), dict(os.environ)
        umask, withheld = self._umask, dict(withheld_variables)
        try:
            self.apply_settings(settings)
            yield
        finally:
            os.chdir(directory)
            self._apply_umask(umask)
            withheld_variables.clear()
            withheld_variables.update(withheld)
            self._applied, sys.path[:] = applied, path
            for name, _ in environ.items() ^ os.environ.items():
                self._apply_variable(name, _encode_variable(environ.get(name)))

    @contextlib.contextmanager
    def use_variables(self, settings: dict[str, bytes]) -> Iterator[bool]:
        """Apply the environment variables in `settings` temporarily. Yield whether any differs."""
        differences = {
            name: settings.get(name, b"")
            for name, _ in self._applied.items() ^ settings.items()
            if name.startswith(_ENVIRONMENT_PREFIX)
            and not is_session_variable(name.removeprefix(_ENVIRONMENT_PREFIX))
        }
        applied = self._applied
        self.apply_settings(applied | differences)
        try:
            yield bool(differences)
        finally:
            self.apply_settings(applied)

    @contextlib.contextmanager
    def use_import_paths(self, settings: dict[str, bytes]) -> Iterator[None]:
        """Apply `sys.path` and, if it still exists, the working directory in `settings` temporarily."""
        applied, directory = self._applied, settings.get(WORKING_DIRECTORY, b"")
        differences = {MODULE_PATH: settings.get(MODULE_PATH, b"")}
        is_moved = directory != applied.get(WORKING_DIRECTORY, b"")
        if is_moved and os.path.isdir(os.path.join(self._directory, os.fsdecode(directory))):
            differences[WORKING_DIRECTORY] = directory
            # The finder of a relative entry is bound to the working directory of its first use.
            for entry in [entry for entry in sys.path_importer_cache.copy() if not os.path.isabs(entry)]:
                sys.path_importer_cache.pop(entry, None)
        self.apply_settings(applied | differences)
        import_directory = posix.getcwd()
        try:
            yield
        finally:
            # The settings of the importing cell already include a module's `os.chdir`.
            if posix.getcwd() != import_directory:
                self._enter_directory(import_directory)
            self.apply_settings(applied)

    def set_umask(self, set_mask: Callable[[int], int], mask: int, /) -> int:
        """The wrapper of `os.umask`, which is `set_mask`."""
        previous_mask, self._umask = set_mask(mask), b"%o" % mask
        if self._initial_umask is None:
            self._initial_umask = previous_mask
        elif mask == self._initial_umask and not self._applied.get(UMASK):
            self._umask = b""  # The caller only read the umask, by setting it twice.
        return previous_mask

    def take_snapshot(self) -> None:
        self._snapshot = (os.getcwd(), list(sys.path), copy_environ())
        self.modules_before_chdir: set[str] = set()

    def record_chdir(self, path: object) -> None:
        """Note the modules whose import began before the first `os.chdir` since the snapshot."""
        self.modules_before_chdir = self.modules_before_chdir or set(sys.modules)

    def get_search_base(self) -> SearchBase:
        return SearchBase(*self._snapshot[:2])

    def describe_search_path(self) -> str:
        """Return where imports search now but did not at the snapshot, for `use_search_path`, or ""."""
        previous_directory, previous_path, _ = self._snapshot
        is_moved = posix.getcwd() != previous_directory
        entries = [
            (
                "" not in sys.path[:position],
                os.path.relpath(entry, previous_directory) if entry[:1] != "/" else entry,
            )
            for position, item in enumerate(sys.path)
            if isinstance(entry := item or ".", str) and "site-packages" not in entry
            if item not in previous_path or (is_moved and not os.path.isabs(entry))
        ]
        return json.dumps(entries) if entries else ""

    def capture_changes(self, source: str, assignments: dict[str, bool]) -> dict[str, bytes]:
        """Return what the cell `source` changed since the snapshot.

        `assignments` has the environment variables that it set. Setting the value that was already there
        counts if user code did so.
        """
        previous_directory, previous_path, previous_environ = self._snapshot
        changes = {}
        directory = os.getcwd()
        if directory in source and ("chdir" in source or "%cd" in source):
            changes[WORKING_DIRECTORY] = os.fsencode(directory)
        elif directory != previous_directory:
            relative_path = os.path.relpath(directory, self._directory)
            is_relative = not relative_path.startswith("..") or ".." in source
            changes[WORKING_DIRECTORY] = os.fsencode(relative_path if is_relative else directory)
        if self._umask != self._applied.get(UMASK, b""):
            changes[UMASK] = self._umask
        if sys.path != previous_path:
            changes[MODULE_PATH] = self._encode_module_path(previous_path)
        for name, is_explicit in assignments.items():
            value = os.environ.get(name)
            if (
                value != previous_environ.get(name)
                or is_explicit
                or (name in source and "setdefault" not in source)
            ):
                changes[_ENVIRONMENT_PREFIX + name] = self._redact_value(
                    name, _encode_variable(value), source
                )
                withheld_variables.pop(name, None)
        self._applied |= changes
        return changes

    def redact_variables(
        self, settings: Iterable[tuple[str, bytes]], source: str
    ) -> tuple[tuple[str, bytes], ...]:
        """Return what may be saved of `settings`, from `encode_variables` during the cell `source`."""
        previous_environ = self._snapshot[2]
        return tuple(
            (name, redacted)
            for name, value in settings
            if (redacted := self._redact_value(name.removeprefix(_ENVIRONMENT_PREFIX), value, source))
            == value
            or value != _encode_variable(previous_environ.get(name.removeprefix(_ENVIRONMENT_PREFIX)))
        )

    def _redact_value(self, name: str, value: bytes, source: str) -> bytes:
        """The digest is the state in which readers of the variable `name` observe it."""
        if is_known_text(os.fsdecode(value[1:]), source):
            return value
        self._redacted_values[digest := _DIGEST_TAG + hash_parts(os.fsencode(name) + value)] = value
        return digest

    def _encode_module_path(self, previous_path: list[str]) -> bytes:
        """Encode the entries that cells added before the others, after them, and at indexes among them."""
        base = self._remove_added_entries(previous_path)
        # Importing a library adds its vendored packages, and does so again when the cell is restored.
        library_prefixes = tuple(f"{directory}/" for directory in get_library_directories())
        path = [
            entry
            for entry in sys.path
            if isinstance(entry, str) and (entry in base or not entry.startswith(library_prefixes))
        ]
        added = [
            (index, entry)
            for tag, index, _, start, stop in difflib.SequenceMatcher(None, base, path, False).get_opcodes()
            for entry in (path[start:stop] if tag != "equal" else ())
        ]
        parts = [
            [entry for index, entry in added if index == 0],
            [entry for index, entry in added if 0 < index == len(base)],
            [(index, entry) for index, entry in added if 0 < index < len(base)],
        ]
        return json.dumps(parts if parts[2] else parts[:2]).encode() if added else b""

    def _remove_added_entries(self, path: list[str]) -> list[str]:
        """Return `path` without the entries of the applied setting. Each may duplicate another one."""
        before, after, inserted = _decode_module_path(self._applied.get(MODULE_PATH))
        remaining = list(path)
        for entries in ([*before, *(entry for _, entry in inserted)], after):
            for entry in filter(remaining.__contains__, entries):
                remaining.remove(entry)
            remaining.reverse()
        return remaining

    def _enter_directory(self, path: str) -> None:
        """An import assumes a directory of inputs that this site lacks."""
        if not os.path.exists(path):
            if not os.path.normpath(path).startswith(f"{self._directory}/"):
                raise InvalidInputError(f"A restored cell changed to the directory {path}, which is absent")
            os.makedirs(path)
        os.chdir(path)

    def _apply_umask(self, value: bytes) -> None:
        if (mask := int(value, 8) if value else self._initial_umask) is not None:
            self.set_umask(posix.umask, mask)
        self._umask = value

    def _apply_module_path(self, value: bytes) -> None:
        path = self._remove_added_entries(sys.path)
        before, after, inserted = _decode_module_path(value)
        for index, entry in reversed(inserted):
            path.insert(index, entry)
        sys.path[:] = [*before, *path, *after]

    def _apply_variable(self, name: str, value: bytes) -> None:
        text = os.fsdecode(value[1:]) if value else self._initial_environ.get(name)
        if text is None or value == _UNSET:
            os.environ.pop(name, None)
        else:
            os.environ[name] = text


@contextlib.contextmanager
def use_search_path(search_path: str, base: SearchBase | None = None) -> Iterator[None]:
    """Search for modules as a cell did after it changed `sys.path` or the working directory.

    `base` is by default the present state.
    """
    if not search_path:
        yield
        return
    original_path, entries = list(sys.path), json.loads(search_path)
    directory, path = base or (posix.getcwd(), original_path)

    def make_absolute(entry: str) -> str:
        """The finder of a relative entry would stay bound to the present directory."""
        return os.path.normpath(os.path.join(directory, entry))

    sys.path[:] = [
        *(make_absolute(entry) for is_first, entry in entries if is_first),
        *(path if directory == posix.getcwd() else map(make_absolute, map(str, path))),
        *(make_absolute(entry) for is_first, entry in entries if not is_first),
    ]
    try:
        yield
    finally:
        sys.path[:] = original_path


@contextlib.contextmanager
def discard_repeated_entries() -> Iterator[None]:
    """Keep a repeated import from adding an entry to `sys.path` that its restored cell has already added."""
    previous_path = list(sys.path)
    yield
    path = [str(entry) for entry in sys.path]
    opcodes = difflib.SequenceMatcher(None, list(map(str, previous_path)), path, False).get_opcodes()
    added_indexes = [
        index for tag, *_, start, stop in opcodes if tag != "equal" for index in range(start, stop)
    ]
    for index in reversed(added_indexes):
        if 0 < previous_path.count(sys.path[index]) < sys.path.count(sys.path[index]):
            del sys.path[index]


def _encode_variable(value: str | None) -> bytes:
    return _UNSET if value is None else b"=" + os.fsencode(value)


def _decode_module_path(value: bytes | None) -> tuple[list[str], list[str], list[tuple[int, str]]]:
    before, after, *inserted = json.loads(value) if value else ([], [])
    return before, after, inserted[0] if inserted else []
