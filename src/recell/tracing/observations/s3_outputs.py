"""The S3 objects that one cell has written or deleted.

They are not copied to the store. Their final ETags become observations, so the cell is reused only while
executing it would leave the bucket as it is. See journal/s3-outputs.md.
"""

import os
from collections.abc import Mapping
from typing import Any

from recell.formats.volatility import VolatileKind
from recell.tracing.observations.urls import (
    ABSENT_VERSION,
    WRITTEN_OBJECT_EXTENT,
    WRITTEN_PREFIX_EXTENT,
    hash_etags,
    make_url_subject,
)
from recell.tracing.recording.access_log import AccessLog, Note, NoteKind


class S3Outputs:
    """Paths are "bucket/key", and `options` are those of the fsspec file system.

    `pending_requests` identifies the requests in progress and the multipart uploads that are not complete.
    """

    def __init__(self) -> None:
        self.process_id = os.getpid()
        self.pending_requests: set[object] = set()
        # Both are keyed by the encoded public options and the path.
        self._etags: dict[tuple[str, str], str] = {}
        self._cleared_prefixes: set[tuple[str, str]] = set()

    def __bool__(self) -> bool:
        return bool(self._etags or self._cleared_prefixes or self.pending_requests)

    def add_object(self, options: Mapping[str, Any], path: str, etag: str) -> None:
        """`etag` is ABSENT_VERSION for a deletion."""
        self._etags[_encode_options(options), path] = etag

    def add_cleared_prefix(self, options: Mapping[str, Any], path: str) -> None:
        """All objects below `path` have been deleted, each of which `add_object` has recorded."""
        self._cleared_prefixes.add((_encode_options(options), path))

    def find_version(self, options: Mapping[str, Any], path: str, is_listing: bool) -> str | None:
        """Return the ETag of `path`, or ABSENT_VERSION, if the cell's own writes determine a read of it."""
        key = (_encode_options(options), path)
        if self._find_cleared_prefix(*key) or (key in self._etags and not is_listing):
            return self._etags.get(key, ABSENT_VERSION)
        return None

    def update_log(self, log: AccessLog) -> None:
        """Add a note for each cleared prefix, and for each object outside of those."""
        if self.pending_requests:
            log.mark_volatile("left an upload to S3 unfinished", VolatileKind.EXTERNAL_ACCESS)
        groups: dict[tuple[str, str, str], dict[str, str]] = {}
        for (options, path), etag in (dict.fromkeys(self._cleared_prefixes.copy(), "") | self._etags).items():
            prefix = self._find_cleared_prefix(options, path)
            key = (
                (prefix, options, WRITTEN_PREFIX_EXTENT) if prefix else (path, options, WRITTEN_OBJECT_EXTENT)
            )
            groups.setdefault(key, {}).update({path: etag} if etag else {})
        for key, etags in groups.items():
            log.notes.add(Note(NoteKind.URL_LISTING, "s3://" + "\n".join(key), hash_etags(etags)))

    def _find_cleared_prefix(self, encoded_options: str, path: str) -> str | None:
        """Return the outermost cleared prefix that is or contains `path`."""
        parts = path.split("/")
        prefixes = ("/".join(parts[:length]) for length in range(2, len(parts) + 1))
        return next((item for item in prefixes if (encoded_options, item) in self._cleared_prefixes), None)


def _encode_options(options: Mapping[str, Any]) -> str:
    return make_url_subject("s3://", options).partition("\n")[2]
