"""Paths inside file-backed values, encoded as root-relative paths and content digests."""

import contextvars
import os
from collections.abc import Sequence
from typing import Any, Protocol

from recell.fingerprint.context import get_decoding_context
from recell.fingerprint.encoder import Encoder
from recell.fingerprint.input_binding import get_binding
from recell.fingerprint.registry import Reduction, make_call
from recell.formats.errors import SerializationError
from recell.formats.file_content import hash_file


class FileResolver(Protocol):
    """Maps between this process's absolute paths and site-independent ones."""

    def get_logical_path(self, path: str, /) -> str: ...

    def get_absolute_path(self, logical_path: str, is_retained: bool, /) -> str:
        """If `is_retained`, a value may use the path during later work too."""

    def get_file_states(self, paths: Sequence[str], /) -> list[bytes]:
        """Return bytes that identify the content of each file or directory tree, or its absence."""

    def get_file_signature(self, path: str, /) -> bytes:
        """Return bytes that any later write to the file at `path` changes, or b"" if there are none."""


class PortablePath(str):
    """An absolute path that is serialized relative to its root, and loads as a plain string."""

    def __reduce__(self) -> tuple[Any, ...]:
        path = str(self)
        return (restore_path, (_resolver.get_logical_path(path),)) if os.path.isabs(path) else (str, (path,))


class _AbsolutePathResolver:
    def get_logical_path(self, path: str) -> str:
        return path

    def get_absolute_path(self, logical_path: str, is_retained: bool) -> str:
        return logical_path

    def get_file_states(self, paths: Sequence[str]) -> list[bytes]:
        return [hash_file(path) if os.path.isfile(path) else b"" for path in paths]

    def get_file_signature(self, path: str) -> bytes:
        return b""


# Whoever turns this off must not use the values that hold a changed file.
checks_file_states = contextvars.ContextVar("checks_file_states", default=True)
_resolver: FileResolver = _AbsolutePathResolver()


def set_file_resolver(resolver: FileResolver | None) -> None:
    """Install `resolver` for this process. None selects absolute paths and direct hashing."""
    global _resolver
    _resolver = resolver or _AbsolutePathResolver()


def has_file_resolver() -> bool:
    return not isinstance(_resolver, _AbsolutePathResolver)


def reduce_path(path: object) -> object:
    """Return a stand-in that decodes to the loading site's form of `path`, if it is an absolute path."""
    if not isinstance(path, str) or not os.path.isabs(path):
        return path
    return make_call(restore_path, _resolver.get_logical_path(path))


def reduce_file(path: str, encoder: Encoder) -> Reduction:
    """As `reduce_path`, but the file's content is part of the encoding and is checked on decoding."""
    encoder.findings.has_file_states = True
    state = None if encoder.context.omits_file_states else get_file_states([path])[0]
    return make_call(restore_file, _resolver.get_logical_path(path), state)


def get_logical_path(path: str) -> str:
    return _resolver.get_logical_path(path)


def get_file_states(paths: Sequence[str]) -> list[bytes]:
    return _resolver.get_file_states(paths)


def get_file_signature(path: str) -> bytes:
    return _resolver.get_file_signature(path)


def restore_path(logical_path: str, is_retained: bool = True) -> str:
    return _resolver.get_absolute_path(logical_path, is_retained)


def restore_file(logical_path: str, expected_state: bytes | None) -> str:
    return _locate_file(restore_path(logical_path), expected_state)


def bind_relative_path(path: str) -> str:
    """Return `path`, or the file with its recorded content if a binding is active."""
    if not get_binding():
        return path
    return _locate_file(os.path.abspath(path), None, path)


def _locate_file(path: str, expected_state: bytes | None, alias: str = "") -> str:
    """The value knows `path` as `alias`, if that is set."""
    binding, name = get_binding(), alias or path
    located = binding.locate_file(path, expected_state) if binding else None
    if located is None:
        _require_state(path, expected_state)
    elif isinstance(located, str):
        return located
    else:
        context = get_decoding_context()
        checks = context.file_checks.setdefault(name, [])
        checks.append(located)

        def check_opened_file() -> None:
            """A holder that has not taken the check over has opened the file by now."""
            if checks:
                _require_state(path, expected_state)
                if expected_state is None:
                    located.check_file()

        context.finalizers.append(check_opened_file)
    return name


def _require_state(path: str, expected_state: bytes | None) -> None:
    if (
        expected_state is not None
        and checks_file_states.get()
        and get_file_states([path]) != [expected_state]
    ):
        raise SerializationError(f"Cannot load a value backed by {path}: the file changed or is missing")
