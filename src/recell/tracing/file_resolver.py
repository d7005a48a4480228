"""Identifies the files behind file-backed values, such as lazily opened datasets and memory maps."""

import os
from collections.abc import Iterable

from recell.formats.digest import hash_parts
from recell.formats.trace import Observation, ObservationKind, View
from recell.tracing.file_digests import FileDigests
from recell.tracing.file_states import ABSENT, get_signature, is_settled
from recell.tracing.path_origins import LITERAL, find_origin
from recell.tracing.paths import NOTEBOOK_ROOT, PathMapper
from recell.tracing.scope import locate_output, state, suspend_tracing


class ViewFileResolver:
    """The argument of `recell.fingerprint.files.set_file_resolver` for one view."""

    def __init__(self, view: View, digests: FileDigests, assumed: Iterable[Observation] = ()) -> None:
        self._mapper = PathMapper(view)
        self._digests = digests
        self._assumed = {item.subject: item.state for item in assumed if item.kind == ObservationKind.FILE}

    def get_logical_path(self, path: str) -> str:
        path = os.path.normpath(path)
        origin = find_origin(path)
        subject = self._mapper.to_subject(path, origin or LITERAL)
        if origin == LITERAL and subject.startswith(NOTEBOOK_ROOT + "/") and not state.has_module_location:
            subject = path
        _record_origin(path, subject)
        return subject

    def get_absolute_path(self, logical_path: str, is_retained: bool) -> str:
        path = self._mapper.require_path(logical_path)
        _record_origin(path, logical_path, is_retained)
        return path

    def get_file_signature(self, path: str) -> bytes:
        with suspend_tracing():
            status = os.stat(locate_output(path))
        return get_signature(status) if is_settled(status) else b""

    def get_file_state(self, path: str) -> bytes:
        """Return the content digest of a file or directory tree, assumed or ABSENT if it is missing."""
        with suspend_tracing():
            location = locate_output(path)
            files = [location]
            versions = self._digests.get_versions(files)
            if not versions[0] and os.path.isdir(location):
                files = [
                    os.path.join(parent, name) for parent, _, names in os.walk(location) for name in names
                ]
                versions = self._digests.get_versions(files)
        pairs = zip(files, versions, strict=True)
        digests = {file.removeprefix(location): version.digest for file, version in pairs if version}
        digests = digests or self._get_assumed_digests(self.get_logical_path(path))
        if not digests or "" in digests:
            return digests.get("", ABSENT)
        return hash_parts(*(os.fsencode(suffix) + digest for suffix, digest in sorted(digests.items())))

    def _get_assumed_digests(self, subject: str) -> dict[str, bytes]:
        if subject in self._assumed:
            return {"": self._assumed[subject]}
        prefix = subject + "/"
        return {
            file.removeprefix(subject): digest
            for file, digest in self._assumed.items()
            if file.startswith(prefix)
        }


def _record_origin(path: str, subject: str, is_retained: bool = True) -> None:
    origin = state.path_origins[path] = subject.partition("/")[0]
    if is_retained:
        state.value_origins[path] = origin
