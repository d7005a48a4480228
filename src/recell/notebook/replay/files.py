"""Keeping a replay, or the repeated import of a local module, away from the real files.

The files that a restored cell wrote are already in place, and later cells may have replaced them. A replay
therefore writes to the tracer's staging area, which is then discarded. It is refused if an input has changed,
unless input_copies.py has the earlier version, which is then staged too.

A replay may start in the middle of another cell, whose observation is paused meanwhile. It is refused
while a thread or program is busy whose writes cannot be kept out of the staging area.
"""

import contextlib
import functools
import os
import shutil
import threading
from collections.abc import Callable, Iterator

from recell.client.task_log import TaskLog
from recell.formats.assumptions import find_zarr_directories
from recell.formats.records import load_record
from recell.formats.task_tree import TaskTable
from recell.formats.trace import EffectKind, Effects, Observation, ObservationKind
from recell.notebook.cell_sequence import CellSequence, Step
from recell.notebook.cell_source import CELL_VERSION
from recell.notebook.dependencies import join_phrases
from recell.notebook.libraries.import_records import ImportRecords, select_observations
from recell.notebook.process.background_work import BackgroundWork
from recell.notebook.read_handles import add_handles
from recell.notebook.replay.errors import ReplayError, UnavailableInputError
from recell.notebook.replay.input_copies import input_copies
from recell.notebook.state import Origin
from recell.notebook.temporary_directories import list_directory_paths
from recell.tracing.hooks.pool_inputs import detect_unobserved_pool_use
from recell.tracing.locations.paths import PathMapper, format_subject, is_covered, is_utf8
from recell.tracing.observations.urls import (
    VersionUnavailableError,
    fetch_version,
    get_url,
    is_output_subject,
)
from recell.tracing.observations.withheld import get_assumed_subject
from recell.tracing.outputs.effects import discard_staged
from recell.tracing.outputs.log_files import mute_log_files
from recell.tracing.recording.access_log import AccessLog, NoteKind, PausedWork
from recell.tracing.recording.policy import ConcurrentWork
from recell.tracing.scope import add_note, is_recording, resume_tracing, suspend_tracing
from recell.tracing.scope import state as tracing_state
from recell.tracing.tracer import Tracer
from recell.tracing.view import capture_view

_FILE_KINDS = (ObservationKind.FILE, ObservationKind.PROBE, ObservationKind.LISTING, ObservationKind.LINK)


@contextlib.contextmanager
def isolate_files(
    sequence: CellSequence,
    tracer: Tracer,
    background_work: BackgroundWork,
    has_submitted_tasks: bool,
    origin: Origin,
) -> Iterator[None]:
    """Run the cell `origin` and its tasks so that they change no file. Raises ReplayError if they would.

    `has_submitted_tasks` describes the cell that the replay interrupts, if any.
    """
    step, copies = sequence.steps[origin.position], check_replay_files(sequence, origin)
    has_task_outputs = bool(origin.record.task_count and _list_written_paths(sequence, step))
    check_tasks = functools.partial(_check_recomputed_results, sequence, sequence.steps[origin.position])
    with _discard_writes(sequence, tracer, background_work, origin, on_tasks=check_tasks) as work:
        if has_task_outputs and (work.has_changed_files or has_submitted_tasks):
            raise ReplayError("the running cell may have changed the files that its tasks wrote", [origin])
        for path, location in copies.items():
            _stage_copy(location, path, origin)
        yield
    if has_task_outputs:
        sequence.install_effects([step.cell])
    _check_s3_outputs(sequence, step, "wrote other content to {}")


def check_replay_files(sequence: CellSequence, origin: Origin) -> dict[str, str]:
    """Raise ReplayError if files prevent a replay of `origin`. Return the input copies to stage, by path."""
    step, *later_steps = sequence.steps[origin.position :]
    if origin.index in sequence.completed_work.updating_indexes:
        raise ReplayError("it updates a file in place", [origin])
    written_paths = _list_written_paths(sequence, step)
    copies: dict[str, str] = {}
    for change in sequence.index.find_changed_inputs(step.cell.entry):
        if change.kind is ObservationKind.FILE and not origin.record.task_count:  # Tasks read the real files.
            path = PathMapper(sequence.session.file_view.get_view()).to_path(change.subject)
            if path and (location := input_copies.find_copy(path, change.state)):
                copies[path] = location
                continue
        is_own_output = change.kind is ObservationKind.PROBE and change.subject in written_paths
        if change.kind in _FILE_KINDS and not is_own_output:
            error_type = UnavailableInputError if step.is_unchecked else ReplayError
            raise error_type(f"{format_subject(change.subject)} has changed since it ran", [origin])
    observations = step.cell.entry.observations if sequence.index.used_assumptions else b""
    for item in load_record(sequence.session.store, observations, list[Observation]):
        if item in sequence.index.used_assumptions:
            raise UnavailableInputError(f"{format_subject(get_assumed_subject(item))} is absent", [origin])
    _reject_updates(sequence, step)
    _check_s3_outputs(sequence, step, "would overwrite {}, which has changed since it ran")
    # A reused task installs its saved files outside the staging area.
    has_task_outputs = bool(written_paths and origin.record.task_count)
    may_be_replaced = bool(written_paths) and _may_have_written(sequence, later_steps, written_paths)
    if has_task_outputs and may_be_replaced:
        raise ReplayError("a later cell may have changed the files that its tasks wrote", [origin])
    return copies


@contextlib.contextmanager
def isolate_imports(
    sequence: CellSequence, tracer: Tracer, background_work: BackgroundWork, origin: Origin
) -> Iterator[None]:
    """As `isolate_files`, for the imports of `origin`. Only the files that they read must be unchanged."""
    step, inputs = sequence.steps[origin.position], list[Observation]()
    if origin.index in sequence.completed_work.updating_indexes:
        raise ReplayError("it updates a file in place", [origin])
    _reject_updates(sequence, step)
    with _discard_writes(sequence, tracer, background_work, origin, inputs.extend):
        yield
    mapper = PathMapper(capture_view(sequence.session.directory))
    subjects = {mapper.to_subject(item.subject) for item in inputs if item.kind is ObservationKind.FILE}
    for change in () if step.is_unchecked else sequence.index.find_changed_inputs(step.cell.entry):
        if change.kind is ObservationKind.FILE and change.subject in subjects:
            raise ReplayError(f"{format_subject(change.subject)} has changed since it ran", [origin])


def restore_import_records(sequence: CellSequence, records: ImportRecords, origin: Origin) -> None:
    """Add those of `origin` to `records`. Raises ReplayError if its imports would now find other files."""
    step = sequence.steps[origin.position]
    observations = sequence.index.load_observations(step.cell.entry)
    inputs = {
        package: select_observations(observations, set(subjects))
        for package, subjects in origin.record.import_subjects.items()
    }
    # The check of `origin` preceded the changes that later cells made.
    if not step.is_unchecked and any(
        item.cell.entry.effects for item in sequence.steps[origin.position + 1 :]
    ):
        validator = sequence.session.file_view.create_validator()
        for change in validator.find_changes(set[Observation]().union(*inputs.values())):
            raise ReplayError(f"{format_subject(change.subject)} has changed since it ran", [origin])
    for package, items in inputs.items():
        records.add_observations(package, items)


def _check_recomputed_results(sequence: CellSequence, step: Step, tasks: TaskLog) -> None:
    """Raise ReplayError if an unsaved object may have other task results than in the saved execution.

    A replay executes the tasks that failed or were volatile again. It also executes those of a record with an
    earlier `cell_version`, which had other fingerprints.
    """
    record, names = step.cell.record, {batch.name for batch in tasks.batches}
    if is_current := record.cell_version == CELL_VERSION:
        reasons = (
            record.volatile_reasons + tasks.list_task_reasons() if record.has_values_without_content() else []
        )
        names.intersection_update(reason.task_names[0] for reason in reasons if reason.task_names)
    if not (names and any(group.has_errors() for group in record.groups)):
        return
    tables = load_record(sequence.session.store, step.cell.entry.tasks, list[TaskTable])
    for name in sorted(names):
        expected = [result for table in tables if table.name == name for result in table.results]
        results = [
            result
            for batch in tasks.batches
            for index, result in enumerate(batch.results)
            if batch.name == name and index not in batch.errors  # A table has no row for a failed task.
        ]
        if expected != results:
            source = "were saved" if is_current else "an earlier release saved"
            reason = f"task {name} gives other results than those that {source}"
            raise ReplayError(reason, [step.origin])


def _stage_copy(location: str, path: str, origin: Origin) -> None:
    """Show the replay of `origin` the file `location` at `path`."""
    if tracing_state.staging_directory and is_recording():
        with contextlib.suppress(OSError):
            shutil.copyfile(location, path)
            return
    raise ReplayError(f"{path} has changed since it ran", [origin])


def _check_s3_outputs(sequence: CellSequence, step: Step, description: str) -> None:
    """Raise ReplayError if an S3 output of `step` has changed. Such writes are repeated, not staged."""
    for item in sequence.index.load_observations(step.cell.entry):
        if item.kind is ObservationKind.URL_LISTING and is_output_subject(item.subject):
            with contextlib.suppress(VersionUnavailableError):
                if fetch_version(item.subject, is_listing=True).encode() == item.state:
                    continue
            raise ReplayError(f"it {description.format(get_url(item.subject))}", [step.origin])


def _reject_updates(sequence: CellSequence, step: Step) -> None:
    """Updates in place are not staged. Zarr makes none."""
    if written_paths := _list_written_paths(sequence, step):
        observations = sequence.index.load_observations(step.cell.entry)
        subjects = [item.subject for item in observations if item.kind is ObservationKind.FILE]
        zarr_directories = find_zarr_directories(subjects)
        for subject in subjects:
            if subject in written_paths and not is_covered(subject, zarr_directories):
                raise ReplayError(f"it may update {format_subject(subject)} in place", [step.origin])


@contextlib.contextmanager
def _discard_writes(
    sequence: CellSequence,
    tracer: Tracer,
    background_work: BackgroundWork,
    origin: Origin,
    on_inputs: Callable[[list[Observation]], None] = lambda inputs: None,
    on_tasks: Callable[[TaskLog], None] = lambda tasks: None,
) -> Iterator[PausedWork]:
    record, work, is_between_cells = origin.record, PausedWork(), tracing_state.view is None
    has_written = (
        _list_written_paths(sequence, sequence.steps[origin.position]) or record.temporary_directories
    )
    if has_written and tracer.transport is None:
        raise ReplayError("the files that it writes cannot be kept private", [origin])
    with contextlib.ExitStack() as stack:
        stack.enter_context(mute_log_files())
        stack.enter_context(suspend_tracing())
        if tracer.transport is not None:
            pause = stack.enter_context(contextlib.ExitStack())
            tracer, work = pause.enter_context(tracer.pause_observation())
            jobs = background_work.list_jobs()
            busy_jobs = [job for job in jobs if job.is_busy()]
            writers = [job.description for job in busy_jobs]
            writers += [f"the program {name}" for name in work.running_programs]
            # The observation of a running cell must not miss the calls of its threads.
            is_separable = has_written and is_between_cells and all(job.thread for job in busy_jobs)
            if not writers or (is_separable and _writes_only_files(sequence, origin)):
                threads = [job.thread for job in jobs if job.thread and job.is_user_thread]
                threads += [job.thread for job in busy_jobs if job.thread]
                concurrent_work = _describe_concurrent_work(sequence, origin, threads, bool(writers))
                stack.enter_context(_stage_writes(sequence, tracer, origin, on_inputs, concurrent_work))
            elif has_written or record.volatile_reasons:
                raise ReplayError(f"its files cannot be told from those of {join_phrases(writers)}", [origin])
            else:
                pause.close()
                stack.enter_context(detect_unobserved_pool_use())
        with sequence.session.submitter.record_tasks() as tasks:
            yield work
        tasks.wait()
        sequence.session.submitter.print_task_output()
        on_tasks(tasks)


def _writes_only_files(sequence: CellSequence, origin: Origin) -> bool:
    """Return whether `origin` is known to remove no tree, which may now have the files of other work."""
    record, entry = origin.record, sequence.steps[origin.position].cell.entry
    effects = load_record(sequence.session.store, entry.effects, Effects).files
    return not (record.volatile_reasons or record.task_count) and all(
        item.kind in (EffectKind.WRITE, EffectKind.MAKE_DIRECTORY) for item in effects
    )


def _describe_concurrent_work(
    sequence: CellSequence, origin: Origin, threads: list[threading.Thread], has_busy_thread: bool
) -> ConcurrentWork:
    view, entry = sequence.session.file_view.get_view(), sequence.steps[origin.position].cell.entry
    effects = load_record(sequence.session.store, entry.effects, Effects).files
    subjects = (item.path for item in effects if item.kind is not EffectKind.MAKE_DIRECTORY)
    paths = [*map(PathMapper(view).to_path, subjects), *list_directory_paths(origin.record, view)]
    return ConcurrentWork(
        threading.get_native_id(),
        frozenset(thread.native_id for thread in threads if thread.native_id),
        has_busy_thread,
        frozenset(filter(is_utf8, (os.path.realpath(path) for path in paths if path))),
    )


@contextlib.contextmanager
def _stage_writes(
    sequence: CellSequence,
    tracer: Tracer,
    origin: Origin,
    on_inputs: Callable[[list[Observation]], None],
    concurrent_work: ConcurrentWork,
) -> Iterator[None]:
    open_path = None
    try:
        view = capture_view(sequence.session.directory)
        with tracer.observe(view, stage_writes=True, concurrent_work=concurrent_work), resume_tracing():
            add_note(NoteKind.KEEP_STAGED)
            yield
        open_path = tracer.log and _find_open_output(tracer.log)
    finally:
        discard_staged(tracer.log)
    if tracer.log and tracer.log.has_denied_effect:
        raise ReplayError("the files that it writes cannot be kept private", [origin])
    if open_path:
        raise ReplayError(f"it keeps {open_path} open, which it wrote", [origin])
    add_handles(tracer.log, capture_view(sequence.session.directory))
    on_inputs(tracer.log.inputs if tracer.log else [])
    # The saved execution found its own temporary directories empty.
    directories = list_directory_paths(origin.record, sequence.session.file_view.get_view())
    for item in tracer.log.inputs if tracer.log and directories else ():
        if is_covered(item.subject, directories) and _has_found_entry(item, directories):
            raise ReplayError(f"a later cell has written to {item.subject}", [origin])


def _find_open_output(log: AccessLog) -> str | None:
    """Return the path of a file whose staged copy this process has open or mapped."""
    paths = {os.path.realpath(item.source): item.path for item in log.writes if item.kind is EffectKind.WRITE}
    if not paths:
        return None
    with open("/proc/self/maps", errors="surrogateescape") as file:
        locations = {line.rstrip("\n").split(maxsplit=5)[-1] for line in file}
    for name in os.listdir("/proc/self/fd"):
        with contextlib.suppress(OSError):
            locations.add(os.readlink(f"/proc/self/fd/{name}"))
    return min((paths[location] for location in paths.keys() & locations), default=None)


def _has_found_entry(item: Observation, directories: set[str]) -> bool:
    if item.subject in directories:
        return item.kind is ObservationKind.LISTING and bool(os.listdir(item.subject))
    return os.path.lexists(item.subject)


def _may_have_written(sequence: CellSequence, steps: list[Step], paths: set[str]) -> bool:
    written_paths = {path for step in steps for path in _list_written_paths(sequence, step)}
    is_volatile = any(step.cell.record.volatile_reasons for step in steps)
    return (
        is_volatile
        or any(is_covered(path, written_paths) for path in paths)
        or any(is_covered(path, paths) for path in written_paths)
    )


def _list_written_paths(sequence: CellSequence, step: Step) -> set[str]:
    return {item.path for item in load_record(sequence.session.store, step.cell.entry.effects, Effects).files}
