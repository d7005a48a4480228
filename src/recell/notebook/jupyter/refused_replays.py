"""Lets a cell execute again although a restored execution in a library's lineage cannot be replayed.

A kernel's state keeps every execution, so a second Run All follows the restored cells of the first one.
"""

from recell.formats.errors import ContentMissingError
from recell.notebook.cell_sequence import CellSequence
from recell.notebook.records import CellRecord
from recell.notebook.replay.decision import (
    find_dependent_origins,
    list_pending_origins,
    list_seen_changes,
    plan_replay,
)
from recell.notebook.replay.errors import ReplayError
from recell.notebook.replay.files import check_replay_files
from recell.notebook.replay.lineage import get_setting_library
from recell.notebook.replay.replayer import Replayer
from recell.notebook.state import Origin


def discard_edited_refusals(sequence: CellSequence, replayer: Replayer, cell_id: str, code: bytes) -> None:
    """Discard the refused replays of the cell `cell_id` that its edited source, `code`, replaces."""
    steps = (step for step in sequence.steps if cell_id and step.cell_id == cell_id)
    replayer.discard_refusals(step.origin for step in steps if step.cell.record.code != code)


def exclude_refused_replays(sequence: CellSequence, replayer: Replayer, executions: list[Origin]) -> None:
    """Prepare `replayer` for a new execution of the cell whose earlier ones are `executions`.

    Only origins that cannot be replayed and were not seen to change a library are excluded. The new execution
    replaces those in `executions`. Others are postponed if the cell at most imports their libraries.
    """
    replayer.discard_refusals(executions)
    state, progress = sequence.state, replayer.get_progress()
    if not (executions and replayer.has_pending_changes(state)):
        return
    is_independent = not any(item.list_inputs() for item in executions)
    origins = state.library_origins if is_independent else executions
    pending = [item for item in origins if not progress.has_library_changes(item)]
    refused = [item for item in plan_replay(state, progress, origins=pending) if _is_refused(sequence, item)]
    if not refused:
        return
    blocked = find_dependent_origins(state, progress, refused)
    holders = set(list_pending_origins(state, progress)).difference(executions)
    for origin in executions:
        if origin in blocked and origin in pending and not _has_seen_effects(origin.record):
            # An unsaved object of a later cell cannot be verified, so its replay needs `origin`.
            earlier_codes = {step.cell.record.code for step in sequence.steps[: executions[0].position]}
            dependents = holders & find_dependent_origins(state, progress, [origin])
            if all(item.record.code in earlier_codes for item in dependents):
                replayer.skip_replay(origin)
    if is_independent and not any(
        _has_seen_effects(item.record)
        or item.record.is_replayed_early
        or any(_get_libraries(item.record) & _get_libraries(other.record) for other in executions)
        for item in blocked
    ):
        replayer.postpone_replays(blocked)


def _is_refused(sequence: CellSequence, origin: Origin) -> bool:
    try:
        check_replay_files(sequence, origin)
    except ContentMissingError as error:  # The replay reports lost content, if it is needed.
        return isinstance(error, ReplayError)
    return False


def _has_seen_effects(record: CellRecord) -> bool:
    return record.is_setup or bool(list_seen_changes(record))


def _get_libraries(record: CellRecord) -> set[str]:
    return {*record.used_libraries, *map(get_setting_library, record.library_changes)}
