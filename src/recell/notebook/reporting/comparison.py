"""The differences between two checkpoints."""

import difflib
import itertools

import msgspec

from recell.formats.content import ContentStore
from recell.formats.records import load_record
from recell.formats.trace import Effects, Observation, ObservationKind
from recell.notebook.checkpoints import StoredCheckpoint
from recell.notebook.reporting.array_differences import ArrayDifference
from recell.tracing.locations.paths import format_subject

# Name -> (identity, preview)
Items = dict[str, tuple[bytes, str]]

_COMPARED_KINDS = {
    ObservationKind.FILE,
    ObservationKind.ENVIRONMENT_VARIABLE,
    ObservationKind.URL,
    ObservationKind.PROGRAM,
    ObservationKind.DISTRIBUTION,
}


class CellDifference(msgspec.Struct):
    """An index is None if the cell is in only one checkpoint. `source` has unified diff lines."""

    old_index: int | None
    new_index: int | None
    source: list[str]
    outputs_differ: bool


class Differences(msgspec.Struct):
    """Each dictionary but `arrays` maps a name or path to "added", "removed", "changed" or "OLD -> NEW"."""

    old: str
    new: str
    cells: list[CellDifference]
    variables: dict[str, str]
    inputs: dict[str, str]
    files: dict[str, str]
    arrays: dict[str, ArrayDifference] = {}


def compare_checkpoints(store: ContentStore, old: StoredCheckpoint, new: StoredCheckpoint) -> Differences:
    return Differences(
        old.hex_digest,
        new.hex_digest,
        _compare_cells(old, new),
        _compare_items(_list_variables(old), _list_variables(new)),
        _compare_items(_list_inputs(store, old), _list_inputs(store, new)),
        _compare_items(_list_files(store, old), _list_files(store, new)),
    )


def _compare_cells(old: StoredCheckpoint, new: StoredCheckpoint) -> list[CellDifference]:
    old_codes, new_codes = ([cell.record.code for cell in checkpoint.cells] for checkpoint in (old, new))
    differences = []
    for tag, *bounds in difflib.SequenceMatcher(None, old_codes, new_codes, autojunk=False).get_opcodes():
        old_start, old_end, new_start, new_end = (bound + 1 for bound in bounds)
        for old_index, new_index in itertools.zip_longest(
            range(old_start, old_end), range(new_start, new_end)
        ):
            (old_lines, old_outputs), (new_lines, new_outputs) = (
                _get_cell(old, old_index),
                _get_cell(new, new_index),
            )
            lines = (
                [] if tag == "equal" else list(difflib.unified_diff(old_lines, new_lines, n=1, lineterm=""))
            )
            if lines or old_outputs != new_outputs:
                differences.append(
                    CellDifference(old_index, new_index, lines[2:], old_outputs != new_outputs)
                )
    return differences


def _get_cell(checkpoint: StoredCheckpoint, index: int | None) -> tuple[list[str], bytes]:
    if index is None:
        return [], b""
    return checkpoint.sources[index - 1].splitlines(), checkpoint.cells[index - 1].record.outputs


def _list_variables(checkpoint: StoredCheckpoint) -> Items:
    return {
        name: (item.digest, item.preview) for name, item in checkpoint.build_state().get_variables().items()
    }


def _list_inputs(store: ContentStore, checkpoint: StoredCheckpoint) -> Items:
    return {
        format_subject(item.subject): (
            item.state,
            item.state.decode() if item.kind is ObservationKind.DISTRIBUTION else "",
        )
        for cell in checkpoint.cells
        for item in load_record(store, cell.entry.observations, list[Observation])
        if item.kind in _COMPARED_KINDS
    }


def _list_files(store: ContentStore, checkpoint: StoredCheckpoint) -> Items:
    return {
        format_subject(effect.path): (effect.content, "")
        for cell in checkpoint.cells
        for effect in load_record(store, cell.entry.effects, Effects).files
    }


def _compare_items(old: Items, new: Items) -> dict[str, str]:
    changes = {}
    for name in sorted(old.keys() | new.keys()):
        if name not in old or name not in new:
            changes[name] = "added" if name in new else "removed"
        elif old[name][0] != new[name][0]:
            previews = old[name][1], new[name][1]
            changes[name] = " -> ".join(previews) if all(previews) and len(set(previews)) == 2 else "changed"
    return changes
