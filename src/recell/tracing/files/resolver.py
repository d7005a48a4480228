"""Identifies the files behind file-backed values, such as lazily opened datasets and memory maps."""

import os
from collections.abc import Iterable, Sequence

from recell.formats.digest import hash_parts
from recell.formats.trace import Observation, ObservationKind, View
from recell.tracing.files.digests import FileDigests
from recell.tracing.files.hashing import FileVersion
from recell.tracing.files.signatures import get_signature
from recell.tracing.files.snapshot import FileSnapshot
from recell.tracing.files.states import ABSENT
from recell.tracing.files.status import fetch_status
from recell.tracing.files.timestamps import is_settled
from recell.tracing.locations.path_origins import LITERAL, find_origin
from recell.tracing.locations.paths import NOTEBOOK_ROOT, PathMapper, is_covered
from recell.tracing.outputs.locations import locate_output
from recell.tracing.scope import make_absolute, state, suspend_tracing


class ViewFileResolver:
    """The argument of `recell.fingerprint.files.set_file_resolver` for one view."""

    def __init__(
        self, view: View, files: FileSnapshot | FileDigests, assumed: Iterable[Observation] = ()
    ) -> None:
        self._mapper = PathMapper(view)
        self._ignored_paths = set(view.ignored_paths)
        self._files = files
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
        location = make_absolute(locate_output(path))
        status = fetch_status(location)
        return get_signature(status) if is_settled(location, status) else b""

    def get_file_states(self, paths: Sequence[str]) -> list[bytes]:
        """Return the content digest of each file or directory tree, assumed or ABSENT if it is missing."""
        with suspend_tracing():
            locations = [make_absolute(locate_output(path)) for path in paths]
            versions = self._get_versions(locations)
            trees = {
                location: [
                    os.path.join(parent, name) for parent, _, names in os.walk(location) for name in names
                ]
                for location in locations
                if not versions[location]
            }
            versions |= self._get_versions([file for files in trees.values() for file in files])
        return [
            self._combine_digests(
                path,
                {
                    file.removeprefix(location): version.digest
                    for file in trees.get(location, [location])
                    if (version := versions[file])
                },
            )
            for path, location in zip(paths, locations, strict=True)
        ]

    def _get_versions(self, paths: list[str]) -> dict[str, FileVersion | None]:
        if not paths:
            return {}
        files = self._files
        # Nothing reports a write to an ignored path, so a snapshot must not remember one.
        if isinstance(files, FileSnapshot) and self._ignored_paths:
            files = files.digests if any(is_covered(path, self._ignored_paths) for path in paths) else files
        locations = list(map(locate_output, paths)) if state.sandbox else paths
        return dict(zip(paths, files.get_versions(locations), strict=True))

    def _combine_digests(self, path: str, digests: dict[str, bytes]) -> bytes:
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
