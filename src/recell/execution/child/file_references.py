"""The inputs of a task that show only in its arguments and its result: where files are, and their status."""

import functools
import os
import re
from collections.abc import Iterable, Sequence
from types import CodeType

from recell.execution.child.channel import TaskDetails
from recell.fingerprint.code import decoded_code
from recell.fingerprint.code_analysis import iterate_code
from recell.fingerprint.locators import restored_roots
from recell.fingerprint.values import serialize_many
from recell.formats.content import Content, Payload
from recell.formats.digest import Buffer
from recell.formats.trace import Observation, ObservationKind, View
from recell.formats.volatility import VolatileReason
from recell.tracing.files.digests import FileDigests
from recell.tracing.files.resolver import ViewFileResolver
from recell.tracing.locations.path_literals import find_literals, mark_dual_paths, mark_exposed_paths
from recell.tracing.locations.paths import NOTEBOOK_ROOT, PathMapper
from recell.tracing.observations.resolution import is_written, observe_location
from recell.tracing.recording.access_log import AccessLog

_STATUS_CLASS = re.compile(b"stat_result")


class TaskFileResolver(ViewFileResolver):
    """Finds the files that a task receives as lazy values and returns, perhaps without reading them.

    Such a result holds the file's state, and loads only while that holds, so the file is an input.
    """

    def __init__(self, view: View, digests: FileDigests) -> None:
        super().__init__(view, digests)
        self._received_subjects: dict[str, str] = {}
        self._states: dict[str, bytes] = {}

    def get_absolute_path(self, logical_path: str, is_retained: bool) -> str:
        path = super().get_absolute_path(logical_path, is_retained)
        self._received_subjects[path] = logical_path
        return path

    def get_file_states(self, paths: Sequence[str]) -> list[bytes]:
        states = super().get_file_states(paths)
        self._states.update(zip(paths, states, strict=True))
        return states

    def serialize_result(
        self, value: object, log: AccessLog | None, details: TaskDetails
    ) -> Content | Payload:
        """Return the serialized `value` of a task, and add its unobserved files to `details`."""
        self._states.clear()
        serialized = serialize_many((value,))[0]
        if self._states and log:
            observed = {item.subject for item in log.inputs if item.kind is ObservationKind.FILE}
            paths = (
                (self._states.keys() & self._received_subjects.keys())
                - observed
                - {item.path for item in log.writes}
            )
            details.observations += [
                Observation(ObservationKind.FILE, self._received_subjects[path], self._states[path])
                for path in paths
                if not os.path.isdir(path)
            ]
        self._received_subjects.clear()
        return serialized


def observe_file_references(
    details: TaskDetails, view: View, pickles: Iterable[Buffer], result: Buffer
) -> None:
    """Complete `details` for a task that loaded `pickles` and returned the pickle `result`."""
    log = details.log or AccessLog()
    if log.inputs and _STATUS_CLASS.search(result):
        details.volatile_reasons.append(VolatileReason("returned the whole status of a file"))
    if not restored_roots and not log.anchors:
        return
    texts = list(map(bytes, pickles))
    mark_dual_paths(log, view, (path for text in texts for path in find_literals(text)))
    asks_for_paths = any(map(_asks_for_paths, decoded_code.values()))
    if asks_for_paths or re.search(re.escape(os.fsencode(view.directory)), result):
        mark_exposed_paths(log)
    log.knows_location |= NOTEBOOK_ROOT in restored_roots
    while restored_roots:
        root = restored_roots.pop()
        directory = PathMapper(view).root_directories[root]
        paths = [*(item.subject for item in log.inputs), *(item.path for item in log.writes)]
        outer_paths = [path for path in paths if not f"{path}/".startswith(f"{directory}/")]
        may_ascend = bool(outer_paths) and any(b".." in text for text in texts)
        has_left_root = may_ascend or any(path.startswith(directory) for path in outer_paths)
        outputs = (bytes(result), (details.stdout + details.stderr).encode(errors="replace"))
        is_exposed = asks_for_paths or any(os.fsencode(directory) in output for output in outputs)
        if has_left_root or is_exposed or is_written([directory], log.writes):
            details.observations.append(observe_location(view, root))


@functools.lru_cache(maxsize=1024)
def _asks_for_paths(code: CodeType) -> bool:
    return any(
        "filepath" in item.co_names or ("encoding" in item.co_names and "source" in item.co_consts)
        for item in iterate_code(code)
    )
