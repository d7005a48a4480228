"""The recorded inputs of a checkpoint in a form that a pickle carries to a process without a session."""

import os
from dataclasses import dataclass

from recell.tracing.files.digests import FileDigests
from recell.tracing.files.states import ABSENT, hash_listing, list_directory
from recell.tracing.locations.paths import split_listing_subject
from recell.tracing.scope import suspend_tracing

_digests = FileDigests()


@dataclass(frozen=True)
class PickledInputs:
    """`files` has (path, expected state), and `listings` has (directory, subject, expected state).

    If `is_import`, absent files are not reported, as in `LoadedInputs.list_changed_files`.
    """

    files: tuple[tuple[str, bytes], ...]
    listings: tuple[tuple[str, str, bytes], ...]
    is_import: bool

    def list_changed_files(self) -> list[str]:
        with suspend_tracing():
            versions = _digests.get_versions([path for path, _ in self.files])
            return [
                path
                for (path, state), version in zip(self.files, versions, strict=True)
                if (version.digest if version else ABSENT) != state
                and (not self.is_import or os.path.exists(path))
            ] + [
                f"{path}/" for path, subject, state in self.listings if hash_directory(path, subject) != state
            ]

    def create_pickled_inputs(self) -> "PickledInputs":
        return self


def hash_directory(path: str, subject: str) -> bytes:
    """Return the state of the entries of `path` that the listing `subject` selects."""
    _, pattern, excluded_names = split_listing_subject(subject)
    return hash_listing(list_directory(path), pattern, excluded_names)
