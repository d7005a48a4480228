"""A record of the files that a task has opened for update, which survives a crash of that task."""

import contextlib
from pathlib import Path

import msgspec

from recell.tracing.files.states import ABSENT, get_signature, get_status

# Stands for a file that is about to change. No file has this signature.
CHANGED_SIGNATURE = b"changed"


class UpdateJournal:
    """The supervisor writes it before the open proceeds. Whoever reaps the task's process reads it."""

    def __init__(self, staging_root: str, process_id: int) -> None:
        self._path = Path(staging_root, f"updates-{process_id}")
        self._signatures: dict[str, bytes] = {}

    def save_signatures(self, signatures: dict[str, bytes]) -> None:
        """Replace the record by each path's signature before the open. A full disk loses the record."""
        if signatures != self._signatures:
            self._signatures = dict(signatures)
            with contextlib.suppress(OSError):
                if signatures:
                    self._path.write_bytes(msgspec.msgpack.encode(signatures))
                else:
                    self._path.unlink()

    def has_changed_files(self) -> bool:
        """Return whether a recorded file has changed, or may have because the record is unreadable."""
        try:
            signatures = msgspec.msgpack.decode(self._path.read_bytes())
            statuses = {path: get_status(path) for path in signatures}
        except (OSError, msgspec.DecodeError) as error:
            return not isinstance(error, FileNotFoundError)
        return any(
            (get_signature(status) if status else ABSENT) != signatures[path]
            for path, status in statuses.items()
        )
