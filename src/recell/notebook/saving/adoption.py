"""The loser of a race on a cell adopts the winner completely, or keeps its own execution as a volatile one.

journal/cell-races.md lists what can be undone.
"""

import os
from collections.abc import Container, Sequence

from msgspec.structs import replace

from recell.formats.errors import ContentMissingError
from recell.formats.merkle import build_tree
from recell.formats.trace import EffectKind, FileEffect
from recell.formats.volatility import VolatileKind, VolatileReason
from recell.notebook.cell_index import SavedCell
from recell.notebook.cell_sequence import CellSequence
from recell.notebook.replay.decision import has_same_library_changes, list_seen_changes
from recell.tracing.locations.paths import PathMapper, format_subject, is_covered
from recell.tracing.outputs.errors import OutputConflictError
from recell.tracing.outputs.log_files import has_log_suffix, remove_log_suffix, resolve_log_path
from recell.tracing.outputs.permissions import FILE_ONLY
from recell.tracing.outputs.trees import list_kept_paths


def undo_execution(
    sequence: CellSequence, own: SavedCell, winner: SavedCell, new_paths: Container[str]
) -> str:
    """Make the files and logs as if `winner` had executed instead of `own`. Return what prevents that, or "".

    `new_paths` has the subjects of the trees that `own` created.
    """
    if set(list_seen_changes(own.record)) != set(list_seen_changes(winner.record)) or not (
        has_same_library_changes(winner.record.library_changes, own.record.library_changes)
    ):
        return "the two changed libraries in different ways"
    files, file_view = sequence.files, sequence.session.file_view
    mapper = PathMapper(file_view.get_view())
    logs = {resolve_log_path(mapper.require_path(key)): text for key, text in own.record.logged_texts.items()}
    if not (files.can_restore_logs(winner) and all(has_log_suffix(*item) for item in logs.items())):
        return "its log file is closed or has another writer"
    own_effects = files.load_effects([own])
    try:
        effects = files.load_effects([winner])
        subjects = _list_undetermined_subjects(own_effects, effects)
        if subject := min((item for item in subjects if not is_covered(item, new_paths)), default=""):
            return f"its change of {format_subject(subject)} cannot be undone"
        if is_covered(os.getcwd(), {os.path.realpath(mapper.require_path(item)) for item in subjects}):
            return "it has entered a directory that only it created"
        if subject := files.find_open_output(winner) or "":
            return f"it has {format_subject(subject)} open"
        files.check_aliases(winner)
        if effects := [*(FileEffect(EffectKind.DELETE, item) for item in sorted(subjects)), *effects]:
            try:
                file_view.install_effects(effects)
            except (OutputConflictError, ContentMissingError):
                if own_effects:
                    file_view.install_effects(own_effects)
                raise
    except OutputConflictError as error:
        return f"{error.args[0]} has another type or is not writable, or has other links to it"
    except ContentMissingError:
        sequence.index.discard_cell(winner)
        return "the files of the saved one are lost"
    for path, text in logs.items():
        remove_log_suffix(path, text)
    file_view.files.invalidate(list(logs))
    files.restore_logs(winner)
    return ""


def keep_execution(sequence: CellSequence, index: int, own: SavedCell, obstacle: str) -> SavedCell:
    """Return `own`, which has lost a race, as a volatile execution of the cell at `index`, and say so."""
    description = "differed from the execution that was saved first, and could not adopt it"
    own.record.volatile_reasons.append(VolatileReason(description, VolatileKind.EXTERNAL_ACCESS))
    tree = build_tree(own.record.encode())
    sequence.session.store.put_trees([tree])
    sequence.emit_notice(
        f"Another run saved a different result of cell {_format_index(sequence, index)} first. This one "
        f"keeps its own, which will not be reused, because {obstacle}"
    )
    return SavedCell(own.record, replace(own.entry, result=tree.content))


def report_adoption(sequence: CellSequence, index: int, own: SavedCell, winner: SavedCell) -> None:
    if describe_changes(own) != describe_changes(winner) or own.record.outputs != winner.record.outputs:
        sequence.emit_notice(
            f"Another run saved a different result of cell {_format_index(sequence, index)} first. Its "
            "values, files and output replace those of this one"
        )


def describe_changes(cell: SavedCell) -> object:
    """Return what later cells can see of `cell`."""
    record = cell.record
    return (
        [group.compute_identity() for group in record.groups],
        record.deleted_names,
        record.settings,
        cell.entry.effects,
    )


def _format_index(sequence: CellSequence, index: int) -> str:
    return f"[{index}]" if sequence.is_interactive else str(index)


def _list_undetermined_subjects(own_effects: Sequence[FileEffect], effects: Sequence[FileEffect]) -> set[str]:
    """Return the subjects that would still show `own_effects` after installing `effects`."""
    deletions = [item for item in effects if item.kind is EffectKind.DELETE]
    trees = {item.path for item in deletions if not item.mode & FILE_ONLY}
    kinds = {item.path: item.kind for item in effects}
    directories = list_kept_paths(
        [
            item.path + "/" * (item.kind is EffectKind.MAKE_DIRECTORY)
            for item in effects
            if item.kind is not EffectKind.DELETE
        ]
    ) - {subject for subject, kind in kinds.items() if kind in (EffectKind.WRITE, EffectKind.SYMLINK)}

    def is_determined(item: FileEffect) -> bool:
        if is_covered(item.path, trees):
            return True
        if item.kind is EffectKind.MAKE_DIRECTORY:
            return item.path in directories
        if item.kind is EffectKind.DELETE:
            return bool(item.mode & FILE_ONLY) and item.path in kinds
        return kinds.get(item.path) in (item.kind, EffectKind.DELETE)

    return {item.path for item in own_effects if not is_determined(item)}
