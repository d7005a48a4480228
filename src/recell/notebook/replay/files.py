"""Keeping a replay away from the real files.

The files that a restored cell wrote are already in place, and later cells may have replaced them. A replay
therefore writes to the tracer's staging area, which is then discarded. Nothing can show it an earlier version
of an input, so it is refused if one has changed.

A replay may start in the middle of another cell, whose observation is paused meanwhile. Staging applies to
the whole process, so it is refused while a thread or program is busy whose writes would be discarded too.
"""

import contextlib
import os
from collections.abc import Iterator

from recell.formats.records import load_record
from recell.formats.trace import Effects, Observation, ObservationKind
from recell.notebook.dependencies import join_phrases
from recell.notebook.engine import Engine, Step
from recell.notebook.process.background_work import BackgroundWork
from recell.notebook.replay.errors import ReplayError, UnavailableInputError
from recell.notebook.state import Origin
from recell.tracing.locations.paths import format_subject, is_covered
from recell.tracing.outputs.effects import discard_staged
from recell.tracing.outputs.log_files import mute_log_files
from recell.tracing.recording.access_log import NoteKind
from recell.tracing.scope import add_note, resume_tracing, suspend_tracing
from recell.tracing.tracer import Tracer
from recell.tracing.view import capture_view

_FILE_KINDS = (ObservationKind.FILE, ObservationKind.PROBE, ObservationKind.LISTING, ObservationKind.LINK)


@contextlib.contextmanager
def isolate_files(
    engine: Engine, tracer: Tracer, background_work: BackgroundWork, has_submitted_tasks: bool, origin: Origin
) -> Iterator[None]:
    """Run the cell `origin` and its tasks so that they change no file. Raises ReplayError if they would.

    `has_submitted_tasks` describes the cell that the replay interrupts, if any.
    """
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
    may_be_replaced = bool(written_paths) and _may_have_written(engine, later_steps, written_paths)
    if has_task_outputs and may_be_replaced:
        raise ReplayError("a later cell may have changed the files that its tasks wrote", [origin])
    can_stage = tracer.transport is not None
    needs_staging = written_paths or origin.record.temporary_directories
    if needs_staging and not can_stage:
        raise ReplayError("the files that it writes cannot be kept private", [origin])
    with contextlib.ExitStack() as stack:
        stack.enter_context(mute_log_files())
        stack.enter_context(suspend_tracing())
        if can_stage and (needs_staging or origin.record.volatile_reasons):
            tracer, work = stack.enter_context(tracer.pause_observation())
            writers = [job.description for job in background_work.list_jobs() if job.is_busy()]
            if writers := writers + [f"the program {name}" for name in work.running_programs]:
                raise ReplayError(f"its files cannot be told from those of {join_phrases(writers)}", [origin])
            may_be_replaced |= bool(written_paths) and (work.has_changed_files or has_submitted_tasks)
            if has_task_outputs and may_be_replaced:
                raise ReplayError(
                    "the running cell may have changed the files that its tasks wrote", [origin]
                )
            stack.enter_context(_stage_writes(engine, tracer, origin))
            if may_be_replaced:  # Otherwise a call that ends staging only writes the same files again.
                add_note(NoteKind.KEEP_STAGED)
        with engine.session.record_tasks() as tasks:
            yield
        tasks.wait()
        engine.session.print_task_output()
    if has_task_outputs:
        engine.install_effects([step.cell])


@contextlib.contextmanager
def _stage_writes(engine: Engine, tracer: Tracer, origin: Origin) -> Iterator[None]:
    try:
        with tracer.observe(capture_view(engine.session.directory), stage_writes=True), resume_tracing():
            yield
    finally:
        discard_staged(tracer.log)
    if tracer.log and tracer.log.has_denied_effect:
        raise ReplayError("the files that it writes cannot be kept private", [origin])
    # The saved execution found its own temporary directories empty.
    directories = set(origin.record.temporary_directories)
    for item in tracer.log.inputs if tracer.log and directories else ():
        if is_covered(item.subject, directories) and _has_found_entry(item, directories):
            raise ReplayError(f"a later cell has written to {item.subject}", [origin])


def _has_found_entry(item: Observation, directories: set[str]) -> bool:
    if item.subject in directories:
        return item.kind is ObservationKind.LISTING and bool(os.listdir(item.subject))
    return os.path.lexists(item.subject)


def _may_have_written(engine: Engine, steps: list[Step], paths: set[str]) -> bool:
    written_paths = {path for step in steps for path in _list_written_paths(engine, step)}
    is_volatile = any(step.cell.record.volatile_reasons for step in steps)
    return is_volatile or any(is_covered(path, written_paths) for path in paths)


def _list_written_paths(engine: Engine, step: Step) -> set[str]:
    return {item.path for item in load_record(engine.session.store, step.cell.entry.effects, Effects).files}
