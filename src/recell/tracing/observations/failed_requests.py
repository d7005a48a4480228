"""The remote objects that work could not read. Under an import, it must not continue without an input."""

from recell.formats.trace import Observation, ObservationKind
from recell.tracing.files.states import ABSENT
from recell.tracing.observations.urls import (
    ABSENT_VERSION,
    EMPTY_LISTING_VERSION,
    VersionUnavailableError,
    fetch_version,
)
from recell.tracing.recording.access_log import AccessLog, NoteKind

URL_KINDS = (ObservationKind.URL, ObservationKind.URL_LISTING)
_ABSENT_VERSIONS = (ABSENT_VERSION, EMPTY_LISTING_VERSION)


def list_failed_requests(log: AccessLog) -> list[Observation]:
    """Return an ABSENT observation for each URL of `log` that was absent, denied or unreachable."""
    kinds = {NoteKind.URL: ObservationKind.URL, NoteKind.URL_LISTING: ObservationKind.URL_LISTING}
    return [
        Observation(kinds.get(note.kind, ObservationKind.URL), note.subject, ABSENT)
        for note in log.notes
        if note.kind is NoteKind.FAILED_URL or (note.kind in kinds and note.detail in _ABSENT_VERSIONS)
    ]


def is_failed_request(observation: Observation) -> bool:
    return observation.kind in URL_KINDS and observation.state.decode() in _ABSENT_VERSIONS


def is_created_since(observation: Observation) -> bool:
    """Return whether the absent S3 object of `observation` exists now, as when the work wrote it anew."""
    if not observation.subject.startswith("s3://"):
        return False
    try:
        version = fetch_version(observation.subject, observation.kind is ObservationKind.URL_LISTING)
    except VersionUnavailableError:
        return False
    return version not in _ABSENT_VERSIONS
