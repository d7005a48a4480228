"""The process-wide tracer, which observes one cell or task at a time."""

import contextlib
import functools
import itertools
import os
import tempfile
import time
from collections.abc import Iterator
from typing import Protocol

from msgspec.structs import replace

from recell.fingerprint.write_guard import set_native_guard
from recell.formats.errors import InvalidInputError
from recell.formats.trace import View
from recell.formats.volatility import VolatileReason
from recell.libraries.core import set_self_test
from recell.tracing.hooks.callers import get_library_prefixes
from recell.tracing.hooks.caught_errors import check_error_detection, install_error_hooks, memory_errors
from recell.tracing.hooks.dates import complete_date_readings, install_date_hooks
from recell.tracing.hooks.environ import install_environ_hooks
from recell.tracing.hooks.faults import record_killed_programs, record_resource_error
from recell.tracing.hooks.identity import install_identity_hooks
from recell.tracing.hooks.imports import install_import_hooks
from recell.tracing.hooks.installation import install_installation_hooks
from recell.tracing.hooks.libraries import install_library_hooks
from recell.tracing.hooks.library_data import resolve_package_data
from recell.tracing.hooks.metadata import install_metadata_hooks
from recell.tracing.hooks.network import install_network_hooks
from recell.tracing.hooks.numba_compiler import install_numba_hooks
from recell.tracing.hooks.path_functions import install_path_hooks
from recell.tracing.hooks.pool_inputs import collect_pool_inputs, install_pool_hooks
from recell.tracing.hooks.program_input import install_program_input_hooks
from recell.tracing.hooks.signals import install_signal_hooks
from recell.tracing.locations.path_literals import mark_dual_paths, mark_exposed_paths, source_paths
from recell.tracing.locations.path_origins import apply_origins
from recell.tracing.observations.identity import WORKING_DIRECTORY
from recell.tracing.observations.s3_outputs import S3Outputs
from recell.tracing.observations.url_recheck import recheck_urls
from recell.tracing.outputs.update_gate import UpdateGate
from recell.tracing.recording.access_log import AccessLog, Note, NoteKind, PausedWork
from recell.tracing.recording.early_threads import EarlyThreads
from recell.tracing.recording.open_handles import OpenHandles
from recell.tracing.recording.policy import ConcurrentWork, PathPolicy, create_policy
from recell.tracing.scope import ThreadModes, resume_tracing, state, suspend_tracing
from recell.tracing.seccomp.backend import SeccompBackend
from recell.tracing.seccomp.kernel import check_support
from recell.tracing.seccomp.launcher import Supervisor
from recell.tracing.seccomp.transport import TransportKind
from recell.tracing.seccomp.write_denial import deny_native_writes
from recell.tracing.self_test_cache import get_self_test_failure

_EMPTY_LOG = AccessLog()
# The supervisor tells observations apart by number, including those of nested tracers.
_observation_numbers = itertools.count(1)


class Backend(Protocol):
    """A source of file and network operations."""

    thread_modes: ThreadModes

    def configure(self, policy: PathPolicy, staging_prefix: str) -> None:
        """Apply to later observations. Observation n stages in `staging_prefix` + n, if it is not empty."""

    def begin_observation(self, number: int) -> None: ...

    def end_observation(self) -> AccessLog | None: ...

    def pause_observation(self) -> contextlib.AbstractContextManager[PausedWork]: ...

    def send_note(self, note: Note) -> None: ...


class Tracer:
    """`transport` is None if calls are not observed. `fallback_reason` says why it is not the default."""

    def __init__(
        self, backend: Backend, staging_root: str, transport: TransportKind | None, fallback_reason: str
    ) -> None:
        self.transport = transport
        self.fallback_reason = fallback_reason
        self.log: AccessLog | None = None
        self._backend = backend
        self._staging_root = staging_root
        self._staging_prefix = ""
        self._view: View | None = None
        self._concurrent_work: ConcurrentWork | None = None
        self._open_handles = OpenHandles()
        self._early_threads = EarlyThreads()
        self._memory_error_count = 0
        self._start_time = 0.0

    def observe(
        self, view: View, stage_writes: bool = False, concurrent_work: ConcurrentWork | None = None
    ) -> "Tracer":
        """Return a context that records the accesses of this process and its children.

        Afterwards `log` holds them, or None if there were none. `stage_writes` is for tasks: written
        files stay private until they are installed, and the local modules that are imported are
        inputs. A notebook tracks its local modules itself. It nests only inside `pause_observation`.
        """
        if concurrent_work is not self._concurrent_work:
            self._view, self._concurrent_work = None, concurrent_work
        if view is not self._view or stage_writes != bool(self._staging_prefix):
            if view != self._view or stage_writes != bool(self._staging_prefix):
                self._staging_prefix = f"{self._staging_root}/{os.urandom(8).hex()}-" if stage_writes else ""
                with suspend_tracing():
                    policy = create_policy(view, [*get_library_prefixes(), self._staging_root])
                self._backend.configure(
                    replace(policy, concurrent_work=concurrent_work), self._staging_prefix
                )
            self._view, state.sandbox = view, view.sandbox
        return self

    @contextlib.contextmanager
    def pause_observation(self) -> Iterator[tuple["Tracer", PausedWork]]:
        """Set aside the observation in progress, if there is one, and yield a tracer for another one.

        The calls of all threads and child processes are missing from the paused observation meanwhile.
        """
        if state.view is None:
            yield self, PausedWork()
            return
        with self._backend.pause_observation() as work, state.pause_observation():
            yield Tracer(self._backend, self._staging_root, self.transport, self.fallback_reason), work

    def clear_open_handles(self) -> None:
        """Attribute no change of a file that earlier observations left open to a later observation."""
        self._open_handles.handles.clear()

    def __enter__(self) -> "Tracer":
        number = next(_observation_numbers)
        state.staging_directory = self._staging_prefix and f"{self._staging_prefix}{number}"
        if state.sent_notes:
            state.sent_notes, state.url_versions = set(), {}
        state.s3_outputs = None if self._staging_prefix else S3Outputs()
        if state.path_origins:
            state.path_origins = {}
        if self._early_threads.names:
            self._early_threads.record_activities()
        self._memory_error_count = memory_errors.get_count()
        self._start_time = time.time()
        self._backend.begin_observation(number)
        state.view = self._view
        return self

    def __exit__(self, *exception_info: object) -> None:
        if memory_errors.get_count() != self._memory_error_count:
            with resume_tracing():
                record_resource_error("memory")
        state.view = self.log = None
        log = self._backend.end_observation()
        if log is None or not log.writes:  # Searching for a staged file costs requests on a shared mount.
            state.staging_directory = ""
        # A task's pool ends with the task. A replay is staged too, but its pool serves later cells.
        if log and log.commands and (not self._staging_prefix or Note(NoteKind.KEEP_STAGED) in log.notes):
            collect_pool_inputs(log)
        if log and log.killed_programs:
            record_killed_programs(log)
        if log and self._view:
            resolve_package_data(log)
            complete_date_readings(log, self._view, self._start_time, bool(self._staging_prefix))
        if state.s3_outputs:
            state.s3_outputs.update_log(log := log or AccessLog())
        if log and log.notes and not exception_info[0]:
            recheck_urls(log)
        if self._early_threads.names and (reasons := self._early_threads.list_volatile_reasons()):
            log = log or AccessLog()
            log.volatile_reasons += map(VolatileReason, reasons)
        if source_paths.cell_asks_for_paths:  # An earlier cell may have opened the dataset.
            log = log or AccessLog()
            log.notes.add(Note(NoteKind.LOCATION))
        if log is not None or self._open_handles.handles or state.path_origins or state.has_module_location:
            log = log or AccessLog()
            self._open_handles.update_log(log)
            apply_origins(log)
            if self._view and not self._staging_prefix:
                mark_dual_paths(log, self._view, source_paths.literals)
                if source_paths.asks_for_paths:
                    mark_exposed_paths(log)
            if (log.inputs or log.writes) and not self._staging_prefix:  # A task's fingerprint has it.
                log.notes.add(Note(NoteKind.IDENTITY, WORKING_DIRECTORY))
            self.log = None if log == _EMPTY_LOG else log


_tracer: Tracer | None = None


def start_tracer(supervisor: Supervisor | None = None, gate: UpdateGate | None = None) -> Tracer:
    """Return this process's tracer, starting it on the first call.

    It observes the calling thread and the threads and processes that descend from it, for as long as
    they live. `supervisor` may have been started before a fork; by default a new one starts. Where
    system calls cannot be intercepted, all work is volatile.
    """
    global _tracer
    if _tracer is None:
        _tracer = _create_tracer(supervisor, gate)
    return _tracer


@functools.cache
def install_hooks() -> None:
    """Install the in-process hooks, which are inert between observations. A fork parent may call it."""
    get_library_prefixes()
    set_self_test(get_self_test_failure)
    tempfile.gettempdir()
    install_environ_hooks()
    install_program_input_hooks()
    install_pool_hooks()
    install_import_hooks()
    install_installation_hooks()
    install_path_hooks()
    install_library_hooks()
    install_network_hooks()
    install_numba_hooks()
    install_signal_hooks()
    install_error_hooks()
    install_metadata_hooks()
    install_identity_hooks()
    install_date_hooks()


def _create_tracer(supervisor: Supervisor | None, gate: UpdateGate | None) -> Tracer:
    install_hooks()
    choice = os.environ.get("RECELL_TRACER") or "seccomp"
    if choice not in ("seccomp", "ptrace", "audit"):  # "audit" is a synonym of "ptrace".
        raise InvalidInputError(f"RECELL_TRACER is {choice!r}; expected 'seccomp' or 'ptrace'")
    backend: Backend
    try:
        check_support()
        check_error_detection()
        if supervisor is None or not supervisor.is_running():
            supervisor = Supervisor.start()
        backend = SeccompBackend(
            supervisor, gate, "" if choice == "seccomp" else f"RECELL_TRACER is {choice!r}"
        )
        transport = TransportKind.PTRACE if backend.ptrace_reason else TransportKind.NOTIFICATION
        tracer = Tracer(backend, supervisor.staging_root, transport, backend.ptrace_reason)
    except OSError as error:
        from recell.tracing.recording.unobserved import UnobservedBackend

        backend = UnobservedBackend(str(error), gate)
        tracer = Tracer(backend, os.devnull, None, str(error))
    state.has_interruptible_calls = tracer.transport is TransportKind.NOTIFICATION
    state.thread_modes = backend.thread_modes
    state.send_note = backend.send_note
    set_native_guard(deny_native_writes)
    return tracer
