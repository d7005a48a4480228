"""The times and links of the author's inputs, which their copies at a partner may lack."""

import contextlib
import datetime
import functools
import os
import re
from collections.abc import Collection, Mapping, Sequence

from recell.formats.assumptions import FileLayout
from recell.formats.trace import Observation, ObservationKind
from recell.tracing.files.states import ABSENT, get_signature, hash_file_content
from recell.tracing.locations.paths import NOTEBOOK_ROOT, PathMapper
from recell.tracing.scope import suspend_tracing

_TIME_STATE = re.compile(rb"st_([cm])time_ns=(-?\d{1,19})")
# Some file systems store whole seconds.
_TIME_RESOLUTION_NS = 10**9


class IncludedInputs:
    """`states` are the assumed ones, by kind and subject. `subjects` are the inputs that the bundle holds."""

    def __init__(
        self,
        states: Mapping[tuple[ObservationKind, str], Sequence[bytes]],
        layout: FileLayout,
        subjects: Collection[str],
    ) -> None:
        self._states = states
        self._times = layout.input_times
        self._subjects = {*subjects, *layout.input_times}
        self._copied_links = set(layout.copied_links)

    def get_time_ns(self, subject: str) -> int | None:
        """Return the modification time that the author's run read, or else that at the export."""
        for state in self._states.get((ObservationKind.METADATA, subject), ()):
            if (match := _TIME_STATE.fullmatch(state)) and match[1] == b"m":
                return int(match[2])
        return self._times.get(subject)

    def is_input_time(self, observation: Observation, mapper: PathMapper) -> bool:
        """Return whether `observation` is a time of an included input that has the author's content here."""
        if observation.kind is not ObservationKind.METADATA or not _TIME_STATE.fullmatch(observation.state):
            return False
        if (subject := _find_subject(observation, mapper)) in self._subjects:
            path = mapper.to_path(subject) or ""
            with suspend_tracing(), contextlib.suppress(OSError):
                digest = _hash_version(path, get_signature(os.stat(path)))
                return digest in self._states.get((ObservationKind.FILE, subject), ())
        return False

    def describe_difference(self, observation: Observation, mapper: PathMapper) -> str | None:
        """Return how `observation`, which is not the author's, differs only because of the transfer."""
        subject = _find_subject(observation, mapper)
        path = mapper.to_path(subject)
        if observation.kind is ObservationKind.LINK:
            if observation.state == ABSENT and subject in self._copied_links:
                return f"it examines {path}, a copy of what is a symbolic link at the author's site"
        elif match := _TIME_STATE.fullmatch(observation.state):
            time_ns = self.get_time_ns(subject) if match[1] == b"m" else None
            is_equal = time_ns is not None and abs(int(match[2]) - time_ns) < _TIME_RESOLUTION_NS
            if not is_equal and self.is_input_time(observation, mapper):
                field = "modification" if match[1] == b"m" else "change"
                expected = "" if time_ns is None else f" ({_format_time(time_ns)})"
                return (
                    f"it reads the {field} time of {path}, which is not the author's{expected}. "
                    "`recell import -o` sets modification times only in an empty directory"
                )
        return None


def _find_subject(observation: Observation, mapper: PathMapper) -> str:
    subject = observation.subject
    return mapper.to_subject(subject, NOTEBOOK_ROOT) if subject.startswith("/") else subject


def _format_time(time_ns: int) -> str:
    return datetime.datetime.fromtimestamp(time_ns // 10**9, datetime.UTC).isoformat()


@functools.lru_cache(maxsize=65536)
def _hash_version(path: str, signature: bytes) -> bytes:
    return hash_file_content(path)
