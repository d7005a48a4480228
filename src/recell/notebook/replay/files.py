"""Keeping a replay away from the real files.

The files that a restored cell wrote are already in place, and later cells may have replaced them. A replay
therefore writes to the tracer's staging area, which is then discarded. Nothing can show it an earlier version
of an input, so it is refused if one has changed.
"""

import contextlib
from collections.abc import Iterator

from recell.formats.records import load_record
from recell.formats.trace import Effects, Observation, ObservationKind
from recell.notebook.engine import Engine, Step
from recell.notebook.replay.errors import ReplayError, UnavailableInputError
from recell.notebook.state import Origin
from recell.tracing.locations.paths import format_subject, is_covered
from recell.tracing.outputs.effects import discard_staged
from recell.tracing.outputs.log_files import mute_log_files
from recell.tracing.scope import resume_tracing, suspend_tracing
from recell.tracing.scope import state as tracing_state
from recell.tracing.tracer import Tracer
from recell.tracing.view import capture_view

_FILE_KINDS = (ObservationKind.FILE, ObservationKind.PROBE, ObservationKind.LISTING, ObservationKind.LINK)


@contextlib.contextmanager
def isolate_files(engine: Engine, tracer: Tracer, origin: Origin) -> Iterator[None]:
    """Run the cell `origin` and its tasks so that they change no file. Raises ReplayError if they would."""
    step, *later_steps = engine.steps[origin.position :]
    if engine.completed_work.has_updated_files(origin.index):
        raise ReplayError("it updates a file in place", [origin])
    written_paths = _list_written_paths(engine, step)
    for change in engine.index.find_changed_inputs(step.cell.entry):
        is_own_output = change.kind is ObservationKind.PROBE and change.subject in written_paths
        if change.kind in _FILE_KINDS and not is_own_output:
            error_type = UnavailableInputError if step.is_unchecked else ReplayError
            raise error_type(f"{format_subject(change.subject)} has changed since it ran", [origin])
    observations = step.cell.entry.observations if written_paths or engine.index.used_assumptions else b""
    for item in load_record(engine.session.store, observations, list[Observation]):
        if item in engine.index.used_assumptions:
            raise UnavailableInputError(f"{format_subject(item.subject)} is absent", [origin])
        if item.kind is ObservationKind.FILE and item.subject in written_paths:  # Updates are not staged.
            raise ReplayError(f"it may update {format_subject(item.subject)} in place", [origin])
    # A reused task installs its saved files outside the staging area.
    has_task_outputs = bool(written_paths and origin.record.task_count)
    if has_task_outputs:
        later_paths = {path for later in later_steps for path in _list_written_paths(engine, later)}
        if any(later.cell.record.volatile_reasons for later in later_steps) or any(
            is_covered(path, later_paths) for path in written_paths
        ):
            raise ReplayError("a later cell may have changed the files that its tasks wrote", [origin])
    can_stage = tracing_state.view is None and not tracer.fallback_reason
    if written_paths and not can_stage:
        raise ReplayError("the files that it writes cannot be kept private", [origin])
    needs_staging = can_stage and (written_paths or origin.record.volatile_reasons)
    with _stage_writes(engine, tracer) if needs_staging else suspend_tracing():
        with engine.session.record_tasks() as tasks, mute_log_files():
            yield
        tasks.wait()
        engine.session.print_task_output()
    if has_task_outputs:
        engine.install_effects([step.cell])


@contextlib.contextmanager
def _stage_writes(engine: Engine, tracer: Tracer) -> Iterator[None]:
    try:
        with tracer.observe(capture_view(engine.session.directory), stage_writes=True), resume_tracing():
            yield
    finally:
        discard_staged(tracer.log)


def _list_written_paths(engine: Engine, step: Step) -> set[str]:
    return {item.path for item in load_record(engine.session.store, step.cell.entry.effects, Effects).files}
