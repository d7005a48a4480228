"""Checks that the remote objects which work has read or written did not change before it ended.

It runs in the process of the work, which alone has its credentials.
"""

from recell.formats.volatility import VolatileKind
from recell.tracing.files.threads import map_file_operation
from recell.tracing.observations.urls import (
    VersionUnavailableError,
    describe_url,
    fetch_version,
    is_output_subject,
)
from recell.tracing.recording.access_log import AccessLog, Note, NoteKind


def recheck_urls(log: AccessLog) -> None:
    """Mark `log` as volatile for each URL that no longer has the version in its note."""
    if notes := [note for note in log.notes if note.kind in (NoteKind.URL, NoteKind.URL_LISTING)]:
        for reason in sorted(filter(None, map_file_operation(_describe_change, notes))):
            log.mark_volatile(reason, VolatileKind.EXTERNAL_ACCESS)


def _describe_change(note: Note) -> str:
    try:
        version = fetch_version(note.subject, note.kind == NoteKind.URL_LISTING)
    except VersionUnavailableError as error:
        return str(error)
    verb = "wrote" if is_output_subject(note.subject) else "read"
    return "" if version == note.detail else f"{verb} {describe_url(note.subject)}, which then changed"
