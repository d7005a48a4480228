"""Binds the lazy values of a checkpoint to the versions of the files that its run saw.

A notebook run needs no binding: it restores a variable only after checking the inputs of its cell, and later
reads give what a fresh run would. `load_checkpoint` checks nothing, so its values must check their own reads.
"""

import contextlib
import contextvars
from collections.abc import Iterable, Sequence
from typing import Protocol

from recell.formats.context_variables import use_value


class RecordedDirectory(Protocol):
    """The recorded state of a directory whose files are read one by one. It is serializable."""

    def get_replacement(self, root: str, relative_path: str, /) -> bytes | None:
        """Return the saved content of a file that has changed, or None if the present one may be read.

        The content of a file that was absent is b"". Raises InputChangedError if there is no saved content.
        """


class FileCheck(Protocol):
    """The recorded state of the file at the absolute `path`. It is serializable."""

    path: str

    def check_file(self) -> None:
        """Raise InputChangedError unless the file may be read now."""


class InputBinding(Protocol):
    def bind_values(self, values: Iterable[object], /) -> None:
        """Add to `values`, which have just been loaded, the checks that their decoding could not."""

    def locate_file(self, path: str, expected_state: bytes | None, /) -> "str | FileCheck | None":
        """Return a file with the recorded content of `path`, or what checks `path` at each read, or None.

        `expected_state` is the state that the value itself recorded. After None, the caller compares it.
        """

    def find_directory(self, path: str, /) -> RecordedDirectory | None:
        """Return what restricts the reads under the directory `path`, if anything does."""


_binding: contextvars.ContextVar[InputBinding | None] = contextvars.ContextVar("binding")
# While a later cell's group from a plain run is loaded, the pickles of the continued groups that it used.
inherited_pickles = contextvars.ContextVar[Sequence[bytes] | None]("inherited_pickles", default=None)
_process_binding: InputBinding | None = None
_continued_binding: InputBinding | None = None


def get_binding() -> InputBinding | None:
    return _binding.get(_process_binding)


def get_process_binding() -> InputBinding | None:
    return _process_binding


def set_process_binding(binding: InputBinding | None) -> None:
    """Bind every value that this process loads from now on."""
    global _process_binding
    _process_binding = binding


def get_continued_binding() -> InputBinding | None:
    """Return the binding of the values that `--from-cell` or `%recell restore` took from a checkpoint."""
    return _continued_binding


def set_continued_binding(binding: InputBinding | None) -> None:
    global _continued_binding
    _continued_binding = binding


def bind_inputs(binding: InputBinding | None) -> contextlib.AbstractContextManager[None]:
    """Bind the values that the calling thread loads meanwhile, in place of the binding of the process."""
    return use_value(_binding, binding)
