"""Evaluating what a cell read against a state, and saying what differs."""

from collections.abc import Iterable, Sequence

from recell.formats.class_keys import get_class_name
from recell.formats.digest import hash_parts
from recell.formats.trace import Observation
from recell.notebook.process.settings import SearchBase
from recell.notebook.records import CellRecord, Dependency, Read, ReadKind, split_part_name
from recell.notebook.replay.lineage import get_setting_library, is_state_setting
from recell.notebook.state import State
from recell.tracing.observations.identity import WHOLE_GLOBALS

MAX_LISTED_CHANGES = 3

_PRESENT = b"\x01"


def resolve_reads(state: State, reads: Iterable[Read], base: SearchBase | None = None) -> list[Dependency]:
    """`base` is that of `use_search_path`."""
    return [_resolve_read(state, read, base) for read in reads]


def widen_part_reads(record: CellRecord, state: State, observations: set[Observation]) -> None:
    """Replace the WHOLE_GLOBALS `observations` of a cell's tasks by reads of whole variables in `state`."""
    if replaced := {item for item in observations if (item.kind, item.subject) == WHOLE_GLOBALS}:
        observations -= replaced
        reads = {Read(ReadKind.VALUE, name) for name in record.list_read_variables()}
        kept = (item for item in record.dependencies if item.read.kind is not ReadKind.PART)
        record.dependencies = sorted({*kept, *resolve_reads(state, reads)}, key=lambda item: item.read)


def describe_changes(state: State, dependencies: Iterable[Dependency]) -> list[str]:
    """Return a phrase for each of `dependencies` that does not hold in `state`."""
    phrases: dict[str, str] = {}
    for previous in dependencies:
        present = _resolve_read(state, previous.read)
        if present.state != previous.state:
            phrases.setdefault(previous.read.name, _describe_change(previous, present))
    uses = [name for name in phrases if get_setting_library(name) and not is_state_setting(name)]
    if len(uses) > 1:  # One use of a library is also a use of all that it requires.
        phrases |= dict.fromkeys(uses, "an earlier use of its libraries changed")
    return list(dict.fromkeys(phrases.values()))


def describe_value_change(name: str, previous_preview: str, present_preview: str) -> str:
    if previous_preview and present_preview and previous_preview != present_preview:
        return f"{name}: {previous_preview} -> {present_preview}"
    return f"{name} changed"


def join_phrases(phrases: Sequence[str], total_count: int = 0, limit: int = MAX_LISTED_CHANGES) -> str:
    """Join the first `limit` of `phrases`, which may be a sample of `total_count` items."""
    omitted_count = max(total_count, len(phrases)) - limit
    return ", ".join(phrases[:limit]) + (f" and {omitted_count:,} more" if omitted_count > 0 else "")


def _resolve_read(state: State, read: Read, base: SearchBase | None = None) -> Dependency:
    match read.kind:
        case ReadKind.VALUE:
            state.wait_until_saved([read.name])
            variable = state.get_variable(read.name)
            return Dependency(read, variable.digest, variable.preview) if variable else Dependency(read, b"")
        case ReadKind.PART:
            name, selector = split_part_name(read.name)
            state.wait_until_saved([name])
            variable = state.get_variable(name)
            return Dependency(read, variable.parts.get(selector, b"") if variable else b"")
        case ReadKind.PRESENCE:
            return Dependency(read, _PRESENT if read.name in state.bindings else b"")
        case ReadKind.ALIASES:
            return Dependency(read, state.hash_aliases(read.name))
        case ReadKind.SHARING:
            return Dependency(read, state.describe_sharing(read.name.split()).encode())
        case ReadKind.NAMES:
            return Dependency(read, hash_parts(*sorted(map(str.encode, state.list_names(read.name)))))
        case ReadKind.HOLDERS:
            return Dependency(read, hash_parts(*map(str.encode, state.list_holders(read.name))))
        case ReadKind.INDEX_HOLDERS:
            name, position = read.name.rsplit(" ", 1)
            return Dependency(read, hash_parts(repr(state.list_index_holders(name, int(position))).encode()))
        case ReadKind.ARRAY_CACHE:
            name, position = read.name.rsplit(" ", 1)
            return Dependency(read, _PRESENT if state.is_array_cached(name, int(position)) else b"")
        case ReadKind.EQUAL_CLASS:
            return Dependency(read, _PRESENT if state.list_holders(read.name) else b"")
        case ReadKind.FRAME_HISTORY:
            return Dependency(read, b"")
        case ReadKind.SETTING if read.name.endswith(" options"):
            values = sorted(value for name, value in state.settings.items() if name.startswith(read.name))
            return Dependency(read, hash_parts(*values) if values else b"")
        case ReadKind.SETTING:
            value = state.settings.get(read.name)
            return Dependency(read, hash_parts(value) if value else b"")
        case ReadKind.IMPORT if not read.name:
            return Dependency(
                read, hash_parts(*sorted({item.module.encode() for item in state.imports} - {b""}))
            )
        case ReadKind.IMPORT:
            return Dependency(
                read, _PRESENT if any(item.module == read.name for item in state.imports) else b""
            )
        case ReadKind.LOCAL_MODULE:
            from recell.notebook.libraries.local_modules import hash_local_module

            return Dependency(read, hash_local_module(read.name, base))


def _describe_change(previous: Dependency, present: Dependency) -> str:
    name = previous.read.name.replace(":", ".")
    match previous.read.kind:
        case ReadKind.VALUE | ReadKind.PRESENCE:
            if previous.state and present.state:
                return describe_value_change(name, previous.preview, present.preview)
            return f"{name} is {'now' if present.state else 'no longer'} defined"
        case ReadKind.ALIASES:
            return f"a variable that shares objects with {name} changed"
        case ReadKind.SHARING:
            return f"sharing between {(present.state or previous.state).decode()} changed"
        case ReadKind.NAMES:
            return f"state of module {name} changed" if name else "the set of variables changed"
        case ReadKind.HOLDERS:
            class_name = get_class_name(name)
            return (
                f"the {'instances of' if class_name else 'variables that hold'} {class_name or name} changed"
            )
        case ReadKind.INDEX_HOLDERS:
            return f"the variables that share an index with {name.split()[0]} changed"
        case ReadKind.EQUAL_CLASS:
            return f"an earlier definition of {get_class_name(name)} was added or removed"
        case ReadKind.ARRAY_CACHE:
            return f"other variables of {name.split()[0]} are in memory"
        case ReadKind.SETTING | ReadKind.PART:
            return f"{name} changed"
        case ReadKind.FRAME_HISTORY:
            return f"the cells that may share the memory of {name} changed"
        case ReadKind.IMPORT if not name:
            return "the imports before its environment variables changed"
        case ReadKind.IMPORT:
            return f"import of {name} {'added' if present.state else 'removed'}"
        case ReadKind.LOCAL_MODULE:
            return f"module {name.partition(' ')[0]} changed"
