"""The changes of installed packages that a user can accept, and the saved records that then hold."""

from collections.abc import Iterable, Iterator, Sequence

from msgspec.structs import replace

from recell.fingerprint import environment
from recell.formats.acceptance import AcceptedChange
from recell.formats.errors import InvalidInputError
from recell.formats.trace import Observation, ObservationKind, View
from recell.tracing.environment.library_inputs import LibraryInputs, pack_observations, unpack_observations


def is_acceptable(observation: Observation) -> bool:
    """The content of a module without a version is code, and another Python has other cell records."""
    if observation.kind is ObservationKind.MODULE:
        return not observation.state or observation.subject == environment.ALL_MODULES
    if observation.kind is ObservationKind.DISTRIBUTION:
        return observation.subject != environment.PYTHON
    return observation.kind is ObservationKind.PLUGINS


def find_acceptable_changes(observations: Iterable[Observation], view: View) -> list[AcceptedChange]:
    """Return what differs here among the acceptable ones of a checkpoint's `observations`."""
    inputs = LibraryInputs(replace(view, accepted_changes=()))
    changed: dict[tuple[ObservationKind, str], list[Observation]] = {}
    for item in sorted(set(filter(is_acceptable, observations))):
        if inputs.get_state(item.kind, item.subject) != item.state:
            changed.setdefault((item.kind, item.subject), []).append(item)
    return [
        AcceptedChange(
            kind,
            subject,
            inputs.get_state(kind, subject),
            tuple(item.state for item in items),
            ", ".join(dict.fromkeys(map(inputs.describe_change, items))),
        )
        for (kind, subject), items in changed.items()
    ]


def select_package_changes(changes: Sequence[AcceptedChange], names: Iterable[str]) -> list[AcceptedChange]:
    """Return the `changes` of the distributions `names`. Raises InvalidInputError if one has none."""
    selected = set()
    for name in map(environment.normalize_name, names):
        subjects = {name, *environment.get_packages(name), *environment.find_native_packages(name)}
        if not (matches := [item for item in changes if item.subject in subjects]):
            descriptions = ", ".join(item.description for item in changes)
            raise InvalidInputError(f"--package {name} is not among the packages that differ: {descriptions}")
        selected.update(matches)
    return sorted(selected)


def select_current_changes(changes: Iterable[AcceptedChange], view: View) -> tuple[AcceptedChange, ...]:
    """Return the `changes` whose accepted state is the installed one."""
    inputs = LibraryInputs(view)
    return tuple(
        item for item in changes if inputs.get_state(ObservationKind(item.kind), item.subject) == item.state
    )


def iterate_equivalent_records(
    record: list[Observation], changes: Sequence[AcceptedChange]
) -> Iterator[list[Observation]]:
    """Yield `record`, and then the same observations in the installed and in each accepted environment."""
    yield record
    for index in range(max((len(item.saved_states) + 1 for item in changes), default=0)):
        states = {
            (item.kind, item.subject): (item.state, *item.saved_states)[min(index, len(item.saved_states))]
            for item in changes
        }
        yield [_replace_state(item, states) for item in record]


def _replace_state(item: Observation, states: dict[tuple[int, str], bytes]) -> Observation:
    if item.kind is ObservationKind.LIBRARIES:
        return pack_observations([_replace_state(member, states) for member in unpack_observations(item)])
    return replace(item, state=states[key]) if (key := (item.kind, item.subject)) in states else item
