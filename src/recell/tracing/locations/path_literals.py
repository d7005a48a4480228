"""Absolute paths that are written out in code, arguments or configuration files.

A system call shows the same string for a literal and for a path that was derived from a root. If the work
derived a path and also has it as a literal, a copy of the notebook uses two different files.
"""

import functools
import itertools
import os
import pickle
import re
import sys
from collections.abc import Iterable, Iterator

from recell.fingerprint.files import get_file_signature
from recell.formats.trace import ObservationKind, View
from recell.tracing.environment.programs import LOCATION_REFERENCE, read_text_blocks
from recell.tracing.locations.paths import NOTEBOOK_ROOT
from recell.tracing.recording.access_log import AccessLog, Note, NoteKind
from recell.tracing.scope import state, suspend_tracing

_MIN_CACHED_SIZE = 2**20
_CONFIGURATION_SUFFIXES = (".cfg", ".ini", ".json", ".py", ".toml", ".txt", ".yaml", ".yml")
# These return the absolute path that a library made of a relative one.
_PATH_QUERY = re.compile(r"""encoding(\[|\.get\()\s*["']source|\.filepath\(""")
_PATH_START = re.compile(rb"/(?=[\w.@-]+/)")
_PATH_END = re.compile(rb"""[\0-\x1f'"{%*?\[,;)]| [/|<>&-]|$""")


class SourcePaths:
    """What the sources of the cells so far, and of their local modules, say about paths."""

    def __init__(self) -> None:
        self.literals: set[str] = set()
        self.asks_for_paths = self.cell_asks_for_paths = False
        self._derives_paths = False
        self._has_read_script = False

    def add_source(self, source: str) -> None:
        """Add the cell that is about to run."""
        self.cell_asks_for_paths = _PATH_QUERY.search(source) is not None
        self._add_text(source)

    def _add_text(self, source: str) -> None:
        self.literals.update(find_literals(source.encode(errors="replace")))
        self.asks_for_paths |= _PATH_QUERY.search(source) is not None
        self._derives_paths |= LOCATION_REFERENCE.search(source) is not None

    def add_file(self, path: str) -> None:
        with suspend_tracing():
            self._add_text(b"".join(read_text_blocks(path)).decode(errors="replace"))

    def get_portable_roots(self, view: View) -> dict[str, str]:
        """Return the roots whose absolute paths are probably different ones in a copy of the notebook.

        A wrong guess about the notebook's directory causes a rerun, but no wrong answer.
        """
        if not self._has_read_script:
            self._has_read_script = True
            self.add_file(next(iter(sys.argv), ""))
        is_derived = self._derives_paths or state.has_module_location
        if not is_derived or any(f"{path}/".startswith(f"{view.directory}/") for path in self.literals):
            return view.roots
        return {NOTEBOOK_ROOT: view.directory, **view.roots}


source_paths = SourcePaths()


def find_literals(data: bytes) -> Iterator[str]:
    """Yield the absolute paths in a text or a pickle, each up to its first wildcard or format field."""
    position = 0
    while match := _PATH_START.search(data, position):
        start, limit = match.start(), len(data)
        if start >= 2 and data[start - 2] == pickle.SHORT_BINUNICODE[0]:
            limit = start + data[start - 1]
        elif start >= 5 and data[start - 5] == pickle.BINUNICODE[0] and not data[start - 1]:
            limit = start + int.from_bytes(data[start - 4 : start], "little")
        end = _PATH_END.search(data, start, limit)
        position = max(end.start() if end else limit, start + 1)
        yield os.fsdecode(data[start:position].rstrip())


def mark_dual_paths(log: AccessLog, view: View, literals: Iterable[str]) -> None:
    """Add to `log.dual_paths` the derived paths that `literals`, or the work's settings, also name."""
    if not log.anchors:
        return
    texts = [
        os.fsencode(view.environ.get(note.subject, ""))
        for note in log.notes
        if note.kind is NoteKind.VARIABLE
    ]
    # Libraries derive the paths of data, of which there may be many files.
    paths = (item.subject for item in log.inputs if item.kind is ObservationKind.FILE)
    paths = (path for path in paths if path not in log.anchors or path.endswith(_CONFIGURATION_SUFFIXES))
    ancestors = frozenset(os.fsencode("/".join(os.path.dirname(path).split("/")[:3])) for path in log.anchors)
    with suspend_tracing():
        prefixes = set(literals).union(*map(find_literals, texts))
        for path in paths:
            prefixes |= _find_file_literals(path, ancestors)
    lengths = set(map(len, prefixes))
    for path in log.anchors if prefixes else ():
        # A common ancestor, such as /scratch/project, prefixes many paths that were not built from it.
        min_length = len(view.directory if path.startswith(view.directory + "/") else os.path.dirname(path))
        if any(length >= min_length and path[:length] in prefixes for length in lengths):
            log.dual_paths.add(path)
            if path in log.derived_paths and os.path.isdir(path):
                # A lazily opened store is saved under one of its two names, before its chunks are read.
                log.notes.add(Note(NoteKind.LOCATION))


def _find_file_literals(path: str, ancestors: frozenset[bytes]) -> set[str]:
    """A process searches a large, unchanged text file once, because a map's tasks may share it."""
    blocks = read_text_blocks(path)
    first_block = next(blocks, b"")
    if len(first_block) >= _MIN_CACHED_SIZE and (signature := get_file_signature(path)):
        return _search_unchanged_file(path, signature, ancestors)
    return _search_blocks(itertools.chain([first_block], blocks), ancestors)


@functools.lru_cache(maxsize=64)
def _search_unchanged_file(path: str, signature: bytes, ancestors: frozenset[bytes]) -> set[str]:
    return _search_blocks(read_text_blocks(path), ancestors)


def _search_blocks(blocks: Iterable[bytes], ancestors: frozenset[bytes]) -> set[str]:
    return {path for text in blocks if any(map(text.__contains__, ancestors)) for path in find_literals(text)}


def mark_exposed_paths(log: AccessLog) -> None:
    """Note that the work may use the text of paths that libraries derived from the notebook's location."""
    if NOTEBOOK_ROOT in log.anchors.values():
        log.notes.add(Note(NoteKind.LOCATION))
