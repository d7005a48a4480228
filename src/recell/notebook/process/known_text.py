"""Which values that a cell puts into the environment or a library's configuration may be saved.

Any value may be a secret, so it must consist of parts that are known not to be.
"""

import contextlib
import contextvars
import os
import re
from collections.abc import Iterator
from typing import NamedTuple

from recell.formats.file_locks import open_preserving_locks
from recell.formats.trace import ObservationKind, View
from recell.tracing.environment.variables import copy_environ, public_values
from recell.tracing.recording.access_log import AccessLog, NoteKind
from recell.tracing.scope import suspend_tracing

# The limits of text that a cell computed, such as a seed. The digest of such a value would soon reveal it.
MAX_DIGIT_COUNT, MAX_CHARACTER_COUNT = 10, 5
# The length of the shortest PIN.
MIN_SECRET_LENGTH = 4
MAX_SEARCHED_FILE_SIZE = 2**20

_WORD = re.compile(r"[^\W_]+")


class CellInputs(NamedTuple):
    """The accesses of a cell, and the `previews` of the saved variables that it read or wrote."""

    log: AccessLog
    view: View
    previews: str
    uses_module_inputs: bool  # It uses a local module, and one of those read a file at import.


# Those of the cell that is being captured, if it was traced.
cell_inputs = contextvars.ContextVar[CellInputs | None]("cell_inputs", default=None)


def is_known_text(text: str, known_source: str) -> bool:
    """Return whether `text` has only existing paths, a few computed characters, and words of known code."""
    if text in known_source or text in public_values:
        return True
    words = _list_unknown_words(text, [known_source, *public_values])
    return bool(_WORD.search(text)) and _may_be_computed(words) and not _may_be_copied(words)


def may_be_decoded(text: str, known_source: str) -> bool:
    """Return whether the saved `text` has computed characters that are enough for a PIN."""
    words = _list_unknown_words(text, [known_source])
    return _may_be_computed(words) and sum(map(len, words)) >= MIN_SECRET_LENGTH


def _list_unknown_words(text: str, known_texts: list[str]) -> list[str]:
    with suspend_tracing():
        parts = list(map(_remove_existing_prefix, text.split(os.pathsep)))
    known_words = set[str]().union(*map(_WORD.findall, known_texts))
    return [word for part in parts for word in _WORD.findall(part) if word not in known_words]


def _may_be_computed(words: list[str]) -> bool:
    return bool(re.fullmatch(rf"\d{{0,{MAX_DIGIT_COUNT}}}|.{{0,{MAX_CHARACTER_COUNT}}}", "".join(words)))


def _may_be_copied(words: list[str]) -> bool:
    """Return whether enough of `words` for a secret may stem from an input whose content is not saved."""
    inputs = cell_inputs.get()
    saved_words = set(_WORD.findall(inputs.previews if inputs else ""))
    saved_words.add(copy_environ().get("PYTHONHASHSEED", ""))  # Python defines that variable as a seed.
    words = [word for word in words if word not in saved_words]
    if sum(map(len, words)) < MIN_SECRET_LENGTH:
        return False
    if inputs is None or _has_unsaved_input(inputs):
        return True
    pattern = re.compile(rf"(?<![^\W_])({'|'.join(words)})(?![^\W_])")
    texts = (text for text in _iterate_input_texts(inputs.log) if any(word in text for word in words))
    copied_words = set[str]().union(*map(pattern.findall, texts))
    return sum(len(word) for word in words if word in copied_words) >= MIN_SECRET_LENGTH


def _list_read_files(log: AccessLog) -> set[str]:
    return {item.subject for item in log.inputs if item.kind is ObservationKind.FILE}


def _iterate_input_texts(log: AccessLog) -> Iterator[str]:
    """Yield the text files of up to MAX_SEARCHED_FILE_SIZE that the cell read."""
    for path in _list_read_files(log):
        data = b""
        with suspend_tracing(), contextlib.suppress(OSError):
            if os.path.isfile(path) and os.path.getsize(path) <= MAX_SEARCHED_FILE_SIZE:
                with open_preserving_locks(path) as file:
                    data = file.read()
        if b"\0" not in data:
            yield os.fsdecode(data)


def _has_unsaved_input(inputs: CellInputs) -> bool:
    """Return whether the cell may have decoded a secret. Visible files, as of data, are searched instead."""
    log = inputs.log
    names = {note.subject for note in log.notes if note.kind is NoteKind.VARIABLE}
    return bool(
        inputs.uses_module_inputs
        or log.connections
        or log.commands
        or log.volatile_reasons
        or names & {"*", *inputs.view.environ}
        or any(note.kind is NoteKind.URL for note in log.notes)
        or any(os.path.basename(path).startswith(".") for path in _list_read_files(log))
    )


def _remove_existing_prefix(path: str) -> str:
    """Return the components of `path` below the deepest one that exists."""
    prefix = path
    while prefix and not os.path.exists(prefix):
        prefix = prefix.rpartition("/")[0]
    return path[len(prefix) :]
