"""Finds the other names, through symbolic or hard links, of the files that an export excludes."""

import contextlib
import functools
import os
from collections.abc import Callable, Iterable

from recell.tracing.files.states import get_file_id
from recell.tracing.locations.paths import PathMapper, iterate_ancestors


class FileAliases:
    """The files on disk that have a subject for which `is_match` holds. `subjects` are those of the run."""

    def __init__(self, subjects: Iterable[str], is_match: Callable[[str], bool], mapper: PathMapper) -> None:
        self._is_match, self._mapper = is_match, mapper
        self._get_file_id = functools.cache(self._read_file_id)
        names = {name for subject in subjects for name in self._list_lineage(subject)}
        self._file_ids = set(map(self._get_file_id, filter(is_match, names))) - {""}

    def __contains__(self, subject: object) -> bool:
        if not (isinstance(subject, str) and (path := self._mapper.to_path(subject))):
            return False
        target = self._mapper.to_subject(os.path.realpath(path))
        names = {*self._list_lineage(subject), *self._list_lineage(target)}
        return self._is_match(target) or not self._file_ids.isdisjoint(map(self._get_file_id, names))

    def _list_lineage(self, subject: str) -> list[str]:
        """Return `subject` and its ancestors below its root."""
        subject = self._mapper.to_subject(subject) if subject.startswith("/") else subject
        return [name for name in (subject, *iterate_ancestors(subject)) if "/" in name.rstrip("/")]

    def _read_file_id(self, subject: str) -> str:
        with contextlib.suppress(OSError):
            return get_file_id(os.stat(self._mapper.to_path(subject) or ""))
        return ""
