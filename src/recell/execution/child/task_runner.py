"""Runs and observes one attempt of a task, and decides whether its process can run another."""

import functools
import os
import posix
import sys
import tempfile
import time
import traceback
from collections.abc import Sequence
from typing import Any, NoReturn

from msgspec.structs import replace

from recell.execution.child.batch_inputs import BatchInputs
from recell.execution.child.channel import Descriptors, SetBlocked, TaskDetails, TaskRecord
from recell.execution.child.descendants import SurvivorSearch
from recell.execution.child.failures import describe_failure, name_system_error
from recell.execution.child.file_references import TaskFileResolver, observe_file_references
from recell.execution.child.file_retention import OpenFiles, release_files
from recell.execution.child.frame_readers import FrameReaderDetector
from recell.execution.child.hidden_distributions import observe_hidden_searches
from recell.execution.child.libraries import switch_library_view
from recell.execution.child.origins import convert_to_absent, select_absent_inputs
from recell.execution.child.output import OutputCapture
from recell.execution.child.patching_imports import list_foreign_patches
from recell.execution.child.process_state import ProcessState
from recell.execution.child.random_use import RandomUseDetector
from recell.execution.child.thread_pools import threaded_packages
from recell.execution.child.worker_store import WorkerStore
from recell.execution.files.presence import observe_locations
from recell.execution.force_ids import export_task_force_id
from recell.execution.messages import TaskGroup
from recell.execution.pickled_values import MISSING_VALUE_REASON, publish_pickled_values
from recell.execution.subprocess_tasks import export_parent_work, has_forked, take_reports
from recell.execution.task_context import TaskContext, set_task_context
from recell.fingerprint.files import set_file_resolver
from recell.fingerprint.locators import restored_roots
from recell.fingerprint.snapshot import LoadedFunction, load_function
from recell.formats.arguments import Argument
from recell.formats.blob import encode_blob
from recell.formats.content import NO_CONTENT, Content, Payload
from recell.formats.entry import NONDETERMINISTIC
from recell.formats.errors import ContentMissingError, RecellError
from recell.formats.merkle import build_tree
from recell.formats.task_tree import encode_task_tree
from recell.formats.trace import ObservationKind
from recell.tracing.environment.job_exports import apply_job_exports
from recell.tracing.environment.programs import POOL_PROCESS
from recell.tracing.environment.script_arguments import observe_serialized_arguments
from recell.tracing.files.digests import FileDigests
from recell.tracing.files.mounts import find_device_mount
from recell.tracing.files.states import ABSENT
from recell.tracing.hooks.import_files import list_directory_dependents
from recell.tracing.locations.paths import PathMapper
from recell.tracing.options.error_modes import call_with_error_modes
from recell.tracing.outputs.accounts import is_foreign
from recell.tracing.outputs.staging_area import moved_directories
from recell.tracing.outputs.update_gate import UpdateGate, process_gates
from recell.tracing.recording.access_log import AccessLog, NoteKind
from recell.tracing.sandbox.clock import is_clock_shifted, shift_clock
from recell.tracing.sandbox.tasks import prepare_task
from recell.tracing.scope import add_note, mark_volatile, state
from recell.tracing.seccomp.launcher import Supervisor
from recell.tracing.tracer import start_tracer
from recell.tracing.view import apply_environment, enter_working_directory

# The worker hashes smaller results, many at a time, while the slot runs the next task.
MIN_HASHED_RESULT_SIZE = 32 * 1024
# The seconds for which a task's attempt continues after its function, while its programs still run.
SURVIVOR_TIMEOUT = 5.0

_SURVIVOR_POLL_INTERVAL = 0.02
_NO_DETAILS = TaskDetails()
_DIRECTORY_FLAGS = getattr(os, "O_PATH", os.O_RDONLY)


class TaskRunner:
    """`is_reusable` is false once a task has left something behind that could affect a later one.

    `outdated_variables` and `foreign_patches` are those of BatchFinished. `setup_end_time` is when the first
    task of the group was called.
    """

    group: TaskGroup
    _state: ProcessState

    def __init__(self, descriptors: Descriptors, supervisor: Supervisor | None, store: WorkerStore) -> None:
        self.is_reusable = True
        self.outdated_variables: list[str] = []
        self.foreign_patches: list[str] = []
        self.setup_end_time = 0.0
        self._store = store
        self._output = OutputCapture(descriptors.stdout, descriptors.stderr)
        process_gates[:] = [UpdateGate(descriptors.updates, os.getpid())]
        self._tracer = start_tracer(supervisor, *process_gates)
        self._library_path = list(sys.path)
        self._scratch_directory = supervisor.staging_root if supervisor else tempfile.gettempdir()
        self._has_working_directory = False
        self._shared_directory = ""
        self._directory_descriptor = os.open(".", _DIRECTORY_FLAGS)
        self._umask = posix.umask(0o077)
        posix.umask(self._umask)
        self._function: LoadedFunction | None = None
        self._initial_files = OpenFiles()
        self._random_use = RandomUseDetector()
        self._frame_readers = FrameReaderDetector()
        self._process_id = os.getpid()
        self._survivors = SurvivorSearch()

    def adopt_group(self, group: TaskGroup) -> None:
        previous: TaskGroup | None = getattr(self, "group", None)
        self.group, self._function = group, None
        self.enter_directory()
        if previous is None or previous.view != group.view:
            job_view = apply_job_exports(group.view)
            self.outdated_variables = switch_library_view(job_view)
            self.is_reusable = not self.outdated_variables
            apply_environment(job_view)
            self._umask = group.view.account.umask if group.view.account else self._umask
            sys.path[:] = [group.view.directory, *self._library_path]
            self._files = TaskFileResolver(group.view, FileDigests(self._store))
            set_file_resolver(self._files)
        threaded_packages.update(list_directory_dependents())
        self.foreign_patches = list_foreign_patches(group.preload_modules, group.library_edits)
        self.is_reusable &= not self.foreign_patches
        if group.view.sandbox and group.view.sandbox.shifts_clock:
            shift_clock()
        self._state = ProcessState(group)

    def enter_directory(self) -> None:
        """Enter the group's working directory by path, because it may have been renamed or replaced."""
        self._has_working_directory = enter_working_directory(self.group.view, self._scratch_directory)
        os.close(self._directory_descriptor)
        self._directory_descriptor = os.open(".", _DIRECTORY_FLAGS)
        is_local = find_device_mount(os.fstat(self._directory_descriptor).st_dev).is_local
        self._shared_directory = (
            "" if is_local or sys.platform != "linux" else posix.readlink("/proc/self/cwd")
        )

    def run_task(self, inputs: BatchInputs, arguments: Sequence[Argument]) -> TaskRecord:
        group, tracer = self.group, self._tracer
        record = TaskRecord(NO_CONTENT, [], 0.0, 0, None)
        details = TaskDetails()
        context = TaskContext(
            group.view,
            self._set_blocked,
            self._store.acquire_lock,
            self._store.report_nested_tasks,
            [],
            details.observations,
            details.effects,
            details.volatile_reasons,
            details.updated_files,
        )
        context.force_id = group.force_id
        export_task_force_id(group.force_id)
        export_parent_work("", group.view.namespace)
        set_task_context(context)
        values: list[Any] = []
        keywords: dict[str, Any] = {}
        serialized: Content | Payload = NO_CONTENT
        is_first_task, denied_path, has_survivors = self._function is None, "", False
        # On a local disk, restoring is cheaper than detecting a change. Elsewhere it is a round trip.
        if not self._shared_directory or posix.readlink("/proc/self/cwd") != self._shared_directory:
            os.fchdir(self._directory_descriptor)
        posix.umask(self._umask)
        try:
            with tracer.observe(group.view, stage_writes=True):
                if group.view.sandbox:
                    prepare_task(group.view, self._store, self._store)
                if group.is_unstaged:
                    add_note(NoteKind.UNSTAGE)
                if self._function is None:
                    frames = inputs.get_function_frames()
                    self._function = load_function(frames, group.library_settings)
                function = self._function.prepare_call()
                if group.view.error_modes:
                    function = functools.partial(call_with_error_modes, group.view.error_modes, function)
                self._frame_readers.start_detection(group.globals_digest)
                values, keywords = inputs.load_arguments(arguments)
                self._state.begin_call()
                start_time = time.perf_counter()
                try:
                    value = function(*values, **keywords)
                finally:
                    if os.getpid() != self._process_id:
                        _exit_forked_child(sys.exception())
                    has_survivors = self._await_survivors()
                record.duration = time.perf_counter() - start_time
                self._state.libraries.record_import_inputs()
            if tracer.log and tracer.log.staging_directory:
                moved_directories.clear()
                moved_directories[state.staging_directory] = tracer.log.staging_directory
            if is_first_task:
                self.setup_end_time = start_time
            if tracer.log:
                details.observations += observe_hidden_searches(tracer.log, group.view)
            details.observations += self._state.libraries.observe_task()
            self._frame_readers.stop_detection()
            serialized = self._files.serialize_result(value, tracer.log, details)
            details.observations += observe_serialized_arguments(group.view.environ)
            self._save_result(serialized, record)
            for finalize in context.finalizers:
                finalize()
            self._extend_task_tree(context)
            self._frame_readers.update_observations(details.observations, tracer.log, group.globals_digest)
        except BaseException as error:
            self._frame_readers.stop_detection()
            take_reports()  # They are not those of the next task.
            self.is_reusable = not isinstance(error, RecellError | MemoryError)
            details.missing_digests = _find_missing_digests(error)
            if not details.missing_digests:
                details.failure = describe_failure(error, values, keywords, self._store)
                denied_path = self._find_denied_path(error)
                if not context.has_lock:  # A parent's error may be one that a nested task has confirmed.
                    absent_paths = {item.subject for item in select_absent_inputs(tracer.log)}
                    system_error = name_system_error(_list_causes(error), absent_paths)
                    details.failure = replace(details.failure, system_error=system_error)
        for clean_up in context.cleanups:
            clean_up()
        details.log, details.task_tree = tracer.log, context.task_tree
        details.has_nested_changes = context.has_nested_changes
        if tracer.log and tracer.log.opened_for_update:
            context.absent_inputs.update(observe_locations(tracer.log.opened_for_update))
        if context.finalizers:  # This process has validated the nested results, and may lack their inputs.
            absent_inputs = (
                item
                for item in details.observations
                if item.state == ABSENT and item.kind in (ObservationKind.PROBE, ObservationKind.LISTING)
            )
            context.absent_inputs.update(convert_to_absent(absent_inputs, PathMapper(group.view)))
        if context.absent_inputs:
            details.absent_inputs = sorted(context.absent_inputs)
        if not self._has_working_directory and details.log and _has_used_location(details.log):
            denied_path = group.view.working_directory
        if denied_path:
            details.log = details.log or AccessLog()
            details.log.denied_path = details.log.denied_path or denied_path
        details.stdout, details.stderr, details.output_sizes = self._output.take_output()
        if details.log or restored_roots:
            result = serialized if isinstance(serialized, bytes) else serialized.frames[0]
            observe_file_references(details, group.view, inputs.iterate_pickles(arguments), result)
        if details != _NO_DETAILS:
            record.details = details
        if self._random_use.detect_use():
            record.flags |= NONDETERMINISTIC
        self._state.restore_warning_filters()
        if has_survivors:  # The fork server kills them when this process exits.
            self.is_reusable = False
            return record
        if context.finalizers or self._state.has_changed() or is_clock_shifted():
            self.is_reusable = False
        elif details.log and details.log.touched_files:
            value, values, keywords, serialized = None, [], {}, b""  # These may hold open files.
            self.is_reusable = not details.failure and self._release_files(details.log)
            tracer.clear_open_handles()  # They are closed, or else the process exits.
        return record

    def _extend_task_tree(self, context: TaskContext) -> None:
        """Add the tasks of the task's subprocesses, and the values that it or they have pickled."""
        log = self._tracer.log
        tables, pickled_contents = take_reports() if has_forked() or (log and log.commands) else ([], [])
        if contents := context.pickled_contents.union(pickled_contents):
            tables.append(publish_pickled_values(self._store, contents))
            if len(tables[-1].results) < len(contents):
                context.volatile_reasons.append(MISSING_VALUE_REASON)
        if tables:
            tables[0].subtrees += filter(None, [context.task_tree])
            (context.task_tree,) = self._store.put([encode_task_tree(tables)])

    def _await_survivors(self) -> bool:
        """Wait for the programs that the task left running, and return whether any process remains.

        Those of an idle pool are not awaited, and do not make the task volatile.
        """
        deadline = time.monotonic() + SURVIVOR_TIMEOUT
        while commands := self._survivors.list_commands():
            programs = [command for command in commands if not POOL_PROCESS.search(command)]
            if not programs or time.monotonic() > deadline:
                for name in sorted({os.path.basename(command.split()[0]) for command in programs}):
                    mark_volatile(f"left the program {name!a} running")
                    os.write(
                        2, f"recell: killing {name!a}, which task {self.group.name} left running\n".encode()
                    )
                return True
            time.sleep(_SURVIVOR_POLL_INTERVAL)
        return False

    def _find_denied_path(self, error: BaseException) -> str:
        """Return a path if `error` may be due to this worker's account or machine."""
        view = self.group.view
        for cause in _list_causes(error):
            if isinstance(cause, PermissionError) and is_foreign(view.account):
                return cause.filename if isinstance(cause.filename, str) else f"a file ({cause})"
            if isinstance(cause, ImportError) and not os.access(view.directory, os.R_OK | os.X_OK):
                return view.directory
        return ""

    def _release_files(self, log: AccessLog) -> bool:
        try:
            return release_files(log, self._state.libraries.modules, self._initial_files)
        except Exception:  # A handle failed to close, or a library changed its private interface.
            return False

    def _save_result(self, serialized: Content | Payload, record: TaskRecord) -> None:
        if isinstance(serialized, bytes):
            record.result = serialized
            return
        size = 0
        for frame in serialized.frames:
            size += len(frame) if type(frame) is bytes else memoryview(frame).nbytes
        if not serialized.links and size < MIN_HASHED_RESULT_SIZE:
            record.frames = list(map(bytes, serialized.frames))
            return
        tree = build_tree(serialized)
        record.result = tree.content
        if len(tree.nodes) > 1:
            self._store.upload_result(tree)
        else:
            record.blobs = [encode_blob(node) for node in tree.nodes]

    def _set_blocked(self, is_blocked: bool) -> None:
        self._store.send_message(SetBlocked(is_blocked))


def _exit_forked_child(error: BaseException | None) -> NoReturn:
    """End a child that has left the task's function, as the interpreter would at the end of a script."""
    exit_code = 0 if error is None else 1
    try:
        if isinstance(error, SystemExit) and isinstance(error.code, int | None):
            exit_code = (error.code or 0) & 0xFF
        elif isinstance(error, SystemExit):
            sys.stderr.write(f"{error.code}\n")
        elif error is not None:
            traceback.print_exception(error)
        sys.stdout.flush()
        sys.stderr.flush()
    finally:
        os._exit(exit_code)


def _has_used_location(log: AccessLog) -> bool:
    return any(note.kind in (NoteKind.LOCATION, NoteKind.ABSOLUTE_PATH) for note in log.notes)


def _list_causes(error: BaseException) -> list[BaseException]:
    causes = [error]
    while (cause := causes[-1].__cause__ or causes[-1].__context__) and cause not in causes:
        causes.append(cause)
    return causes


def _find_missing_digests(error: BaseException) -> list[bytes]:
    for candidate in (error, error.__cause__):
        if isinstance(candidate, ContentMissingError):
            return list(candidate.digests)
    return []
