"""The process-wide observation in progress. Every function here is safe to call with no tracer."""

import contextlib
import enum
import os
import posix
import threading
import weakref
from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING, Protocol

from recell.formats import untraced_files
from recell.formats.trace import AbandonedFile, Sandbox, UrlContext, View
from recell.formats.volatility import VolatileKind
from recell.tracing.recording.access_log import Note, NoteKind

if TYPE_CHECKING:
    from recell.tracing.observations.s3_outputs import S3Outputs

AnyPath = str | bytes | os.PathLike[str] | os.PathLike[bytes]

# The entry of `ThreadModes` that applies to the programs that are being started.
PROGRAM_MODE_INDEX = 0


class Mode(enum.IntEnum):
    """How the system calls of one thread are recorded."""

    RECORD = 0
    # A library replaces its destination whatever it finds there, so probes are not inputs.
    IGNORE_PROBES = 1
    # A whole tree is being removed, so listings are not inputs either.
    REMOVE_TREE = 2
    SUSPENDED = 3
    # As SUSPENDED, but writes fail. See seccomp/write_denial.py.
    READ_ONLY = 4
    WRITE_DENIED = 5


class ThreadModes(Protocol):
    """The mode of each thread by native id, RECORD by default."""

    def __getitem__(self, thread_id: int, /) -> int: ...

    def __setitem__(self, thread_id: int, mode: int, /) -> None: ...


class TracingState:
    """`view` is None between observations. `staging_directory` is that of the latest observation."""

    def __init__(self) -> None:
        self.view: View | None = None
        self.thread_modes: ThreadModes | None = None
        self.send_note: Callable[[Note], None] = lambda note: None
        self.sent_notes: set[Note] = set()
        self.url_versions: dict[tuple[NoteKind, str], str | None] = {}
        self.s3_outputs: S3Outputs | None = None  # Only a cell has them.
        self.staging_directory = ""
        self.change_feed_path = ""
        self.previous_entry_directory = ""  # If set, PreviousEntries captures what a cell replaces.
        self.sandbox: Sandbox | None = None
        self.url_context = UrlContext()
        self.abandoned_files: list[AbandonedFile] = []
        self.assumed_entries: dict[str, dict[str, bool]] = {}
        # See path_origins.py. The first are those of the latest observation, the others those of values.
        self.path_origins: dict[str, str] = {}
        self.value_origins: dict[str, str] = {}
        # Whether a module in the notebook's directory may build paths from its `__file__`.
        self.has_module_location = False
        self.is_forked_from_work = False
        self.has_interruptible_calls = False  # Whether a signal can fail an intercepted call with EINTR.
        self.replaced_variables: dict[str, str | None] = {}

    @contextlib.contextmanager
    def pause_observation(self) -> Iterator[None]:
        """Give the fields of the observation in progress their initial values meanwhile."""
        names = ("view", "sent_notes", "url_versions", "s3_outputs", "staging_directory", "path_origins")
        fields, initial_fields = {name: vars(self)[name] for name in names}, vars(TracingState())
        try:
            vars(self).update({name: initial_fields[name] for name in names})
            yield
        finally:
            vars(self).update(fields)


state = TracingState()
_thread_data = threading.local()
os.register_at_fork(after_in_child=lambda: setattr(state, "is_forked_from_work", state.view is not None))


class ThreadMode:
    """A context that raises the mode of a thread, by default the calling one, to at least `mode`."""

    __slots__ = ("_mode", "_modes", "_previous_mode", "_thread_id")

    def __init__(self, mode: Mode, thread_id: int | None = None) -> None:
        self._mode = mode
        self._modes = state.thread_modes
        self._thread_id = threading.get_native_id() if thread_id is None else thread_id

    def __enter__(self) -> None:
        if self._modes is not None:
            self._previous_mode = self._modes[self._thread_id]
            self._modes[self._thread_id] = max(self._mode, self._previous_mode)

    def __exit__(self, *exception_info: object) -> None:
        if self._modes is not None:
            self._modes[self._thread_id] = self._previous_mode


def _inherit_mode(thread_id: int) -> ThreadMode:
    return ThreadMode(Mode.RECORD if state.thread_modes is None else Mode(state.thread_modes[thread_id]))


untraced_files.inherit_tracing_mode = _inherit_mode


def suspend_tracing() -> ThreadMode:
    """Return a context in which the calling thread's accesses are not recorded. It may be nested."""
    return ThreadMode(Mode.SUSPENDED)


@contextlib.contextmanager
def resume_tracing() -> Iterator[None]:
    """Record the calling thread, also inside `suspend_tracing`, because it is about to run user code."""
    with suspend_tracing():
        if state.thread_modes is not None:
            state.thread_modes[threading.get_native_id()] = Mode.RECORD
        yield


def suspend_thread() -> None:
    """Stop recording the calling thread until it exits."""
    if hasattr(_thread_data, "exit_marker"):
        return
    suspension = suspend_tracing()
    suspension.__enter__()
    # Thread-local values are released at thread exit, before the kernel can reuse the thread id.
    _thread_data.exit_marker = marker = threading.Event()
    weakref.finalize(marker, suspension.__exit__)


def is_recording() -> bool:
    """Return whether the calling thread's accesses are being recorded."""
    modes = state.thread_modes
    return state.view is not None and modes is not None and modes[threading.get_native_id()] < Mode.SUSPENDED


def add_note(kind: NoteKind, subject: str = "", detail: str = "", working_directory: str = "") -> None:
    """Add a note to the observation in progress, also from a suspended thread."""
    note = Note(kind, subject, detail, working_directory)
    if state.view is not None and note not in state.sent_notes:
        state.sent_notes.add(note)
        state.send_note(note)


def send_instruction(note: Note) -> None:
    """Deliver `note` to the supervisor now. That of a suspended thread would arrive when the work ends."""
    with resume_tracing():
        state.send_note(note)


def add_path_note(kind: NoteKind, path: AnyPath, detail: str = "") -> None:
    """Add a note about `path`, which stays relative if it is."""
    subject = os.fsdecode(path) or "."
    add_note(kind, subject, detail, "" if subject.startswith("/") else _get_working_directory())


def share_staged_writes() -> None:
    """Make what the running task has written visible to the tasks that it is about to submit."""
    if state.view is not None and state.staging_directory:
        state.send_note(Note(NoteKind.SUBMISSION))


def mark_volatile(subject: str, kind: VolatileKind = VolatileKind.OTHER) -> None:
    """Prevent reuse of the work in progress. Without a `kind`, `subject` completes "The work ..."."""
    add_note(NoteKind.VOLATILE, subject, kind)


def record_read(path: str | os.PathLike[str]) -> None:
    """Make the content of the file at `path` an input of the work in progress."""
    add_path_note(NoteKind.READ, path)


@contextlib.contextmanager
def ignore_reads() -> Iterator[None]:
    """Drop the file and network reads of all threads. The caller verifies what it reads by other means."""
    if state.view is None:
        yield
        return
    sent_notes, url_versions = set(state.sent_notes), dict(state.url_versions)
    state.send_note(Note(NoteKind.IGNORE_READS))
    try:
        yield
    finally:
        state.send_note(Note(NoteKind.RECORD_READS))
        state.sent_notes, state.url_versions = sent_notes, url_versions


def make_absolute(path: AnyPath) -> str:
    """Join `path` to the working directory without normalizing it or recording an access."""
    path = os.fsdecode(path)
    return path if path.startswith("/") else os.path.join(_get_working_directory(), path)


def _get_working_directory() -> str:
    with suspend_tracing():
        return posix.getcwd()
