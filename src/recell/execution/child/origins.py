"""Describes what a client needs to tell whether an unsaved outcome is due to its worker."""

from collections.abc import Iterable

from recell.execution.child.channel import TaskDetails
from recell.execution.messages import Origin
from recell.formats.trace import Observation, ObservationKind
from recell.tracing.files.states import ABSENT
from recell.tracing.locations.paths import PathMapper, strip_selector
from recell.tracing.recording.access_log import AccessLog

# An even sample of this many shows a missing mount as well as all would.
MAX_ABSENT_INPUT_COUNT = 1000


def select_absent_inputs(log: AccessLog | None) -> list[Observation]:
    """Return the absent paths and the empty listings of `log`."""
    kinds = (ObservationKind.PROBE, ObservationKind.LISTING)
    return [item for item in log.inputs if item.state == ABSENT and item.kind in kinds] if log else []


def convert_to_absent(observations: Iterable[Observation], mapper: PathMapper) -> tuple[Observation, ...]:
    """Return the files and listings among the root-relative `observations` as `Origin.absent_inputs`."""
    return tuple(
        Observation(item.kind, path + item.subject.removeprefix(strip_selector(item.subject)), ABSENT)
        for item in observations
        if item.kind in (ObservationKind.FILE, ObservationKind.PROBE, ObservationKind.LISTING)
        if (path := mapper.to_path(strip_selector(item.subject)))
    )


def describe_origin(node_id: str, details: TaskDetails | None) -> Origin:
    """`details` is None for a pure task, and for one whose process has died."""
    details = details or TaskDetails()
    log = details.log or AccessLog()
    listings = (item for item in log.inputs if item.kind is ObservationKind.LISTING and item.state != ABSENT)
    inputs = [*select_absent_inputs(log), *listings, *details.absent_inputs]
    inputs = inputs[:: len(inputs) // MAX_ABSENT_INPUT_COUNT + 1]
    if path := log.denied_path or log.unverified_path:
        inputs.append(Observation(ObservationKind.PROBE, path, ABSENT))
    has_effect = details.has_nested_changes or log.modified_in_place or log.is_unstaged or log.connections
    return Origin(node_id, tuple(inputs), is_repeatable=not has_effect)
