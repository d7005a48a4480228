"""What a tracer records about one cell or task, before any file is hashed. Paths are absolute."""

import enum
import os
import time

import msgspec

from recell.formats.trace import EffectKind, Observation
from recell.formats.volatility import VolatileKind, VolatileReason


@enum.unique
class NoteKind(enum.IntEnum):
    """What an in-process hook reports about `Note.subject`."""

    READ = 1  # the path was read through a cached handle
    PROBE = 2  # the path's existence was tested
    GLOB = 3  # the directory was searched for the pattern in `detail`
    ANCHOR = 4  # the path was derived from the root named in `detail`
    VARIABLE = 5  # the environment variable was read
    LOCATION = 6  # user code obtained the working directory
    ABSOLUTE_PATH = 7  # user code made a path absolute that is relative to the named directory
    VOLATILE = 8  # `detail` is the VolatileKind of the reason
    URL = 9  # `detail` is the version
    URL_LISTING = 10
    IGNORE_READS = 11  # until the matching RECORD_READS
    RECORD_READS = 12
    METADATA = 13  # the stat field `detail` of the file "<device>:<inode>" was read
    LINK = 14  # the path was tested for being a symbolic link
    IDENTITY = 15  # a subject of identity.py was used
    WORKING_DIRECTORY = 16  # any code obtained the working directory
    SUBMISSION = 17  # the work submitted tasks, which must see the files that it wrote
    LIBRARY_INPUT = 18  # the subject is an input of the ObservationKind named in `detail`
    SUBPROCESS_IMPORT = 19  # a subprocess imported the installed package
    OWN_ACCOUNT = 20  # only the user's own account can use the path as the task needs to
    BEGIN_REPLACEMENT = 21  # until END_REPLACEMENT, the path is examined only in order to replace it
    END_REPLACEMENT = 22
    SANDBOX = 40  # `detail` is a command of sandbox/protocol.py
    TREE_REMOVAL = 23  # the entries below the path are about to be removed by untraced calls
    OPTIONAL_DIRECTORY = 24  # the path must be absent or a directory
    OPTIONAL_TREE_REMOVAL = 25  # as OPTIONAL_DIRECTORY, and the directory is removed if it exists
    OPTIONAL_FILE = 26  # the path must be absent or a file
    UNSTAGE = 31  # the task must make its changes on the real files
    FAILED_URL = 73  # a read of the URL subject was denied, found nothing or got no response
    NATIVE_URL = 35  # compiled code may request the URL
    EXCLUSIVE_DIRECTORY = 36  # the work created the path, which must have no other work's entries
    BEGIN_IMPORT = 45  # until END_IMPORT, a local module is imported, or a package by the thread `detail`
    END_IMPORT = 46
    LIBRARY_FILE = 47  # the normalized absolute path is an input, even if the policy does not track it
    LIBRARY_LISTING = 48  # the normalized absolute path was listed, and may be a library's own directory
    MODE_COPY = 57  # the permissions of the file "<device>:<inode>" were copied
    KEEP_REMOVED_FILES = 58  # until ALLOW_REMOVALS, an unlink renames its file instead
    ALLOW_REMOVALS = 59
    COPY_BEFORE_CHANGE = 60  # the physical path is copied to `detail`, if any, before it is replaced
    DATE = 71  # work computed with the clock; the arguments of `observe_date`
    ABSENT_IGNORED_PATH = 83  # a task did not find the path, which is below RECELL_IGNORE_PATHS
    POOL_PROGRAM = 91  # the work uses processes of this program, which earlier work started
    KEEP_STAGED = 30  # from now on, a call that would end staging fails


class Note(msgspec.Struct, array_like=True, frozen=True):
    kind: NoteKind
    subject: str = ""
    detail: str = ""
    working_directory: str = ""


class Write(msgspec.Struct, array_like=True, frozen=True):
    """A final change to `path`. `source` is where a written file's bytes are, or a link's target.

    `mode` is that of its FileEffect.
    """

    kind: EffectKind
    path: str
    source: str = ""
    mode: int = 0


class PreviousEntry(msgspec.Struct, array_like=True):
    """A directory entry before a change. `mode` is 0 if there was none.

    `content` is None if it is in the file `copy_path`, or was not captured.
    """

    mode: int = 0
    inode: tuple[int, int] = (0, 0)  # The device and inode numbers.
    size: int = 0
    modification_time: int = 0
    content: bytes | None = None
    copy_path: str = ""
    capture_time: float = msgspec.field(default_factory=time.monotonic)

    @classmethod
    def from_status(cls, status: os.stat_result) -> "PreviousEntry":
        modification_time = max(-(2**63), min(status.st_mtime_ns, 2**63 - 1))  # The range of MessagePack.
        return cls(status.st_mode, (status.st_dev, status.st_ino), status.st_size, modification_time)

    def has_content(self) -> bool:
        return self.content is not None or bool(self.copy_path)

    def get_identity(self) -> tuple[object, ...]:
        """Return the fields that a rename keeps and a write changes."""
        return self.mode, self.inode, self.size, self.modification_time


class PausedWork(msgspec.Struct):
    """What the work of a paused observation has done so far. `running_programs` has their names."""

    has_changed_files: bool = False
    running_programs: list[str] = []


class AccessLog(msgspec.Struct, omit_defaults=True):
    """`inputs` lacks the states of FILE observations; their signatures date from the first open.

    `anchors` maps paths outside every root to the name of the root that they were derived from; a key
    that ends in "/" covers a tree. `commands` holds each executed program's path and arguments.
    `modified_in_place` lists files that were appended to or updated: repeating the work is unsafe.
    `versions_before_update` has their earlier signature and, if it was computed, their digest.
    `replaced_zarr_files` has the same for the files of Zarr stores that a cell read and then replaced.
    `previous_entries` has what the outputs of a cell replaced, by physical path, if the policy asks for it.
    `transient_paths` may be locks: they were opened with O_CREAT and no data, or created and removed again.
    `logged_texts` were written to log files that earlier work left open (outputs/log_files.py).
    `updatable_inputs` existed, and were opened both for an update and for reading.
    `import_inputs` were read while a local module was imported. `import_paths` has, by local module and by
    installed package, the paths that its import read, listed or probed. The imports of `output_importers`
    used a file that the work had written before. `library_directories` are the untracked ones of libraries
    that a cell listed or looked for.
    `literal_paths` are in the notebook's directory, and were not seen to be derived from its location.
    If `knows_location`, they may have been. `derived_paths` has the roots of those that were.
    `dual_paths` were named both as literals and relative to a root.
    `new_paths` were created by a cell, and `temporary_trees` are those that it removed again from TMPDIR.
    Removing `staged_paths` discards a task's files, and `staging_failure` says why they cannot be trusted.
    A task that `is_unstaged` has already made all its `writes` on the real files.
    `denied_path` is one that a task could use only under its user's own account, and `unverified_path`
    one that it took for absent because it could not enter the working directory.
    For a cell, `overwritten_paths` were changed by another process after the cell closed them, and
    `closed_versions` has the versions that the others may have (outputs/close_watch.py). `probe_times` has
    the monotonic time of the first probe of each path, and `change_times` that of its last change,
    where a key that ends in "/" stands for the entries of a tree. `creation_times` are those of `new_paths`.
    `link_change_times` has that of the last replacement or removal of each symbolic link, by physical path.
    `foreign_paths` are the physical paths at which it met changes that it had not made (foreign_entries.py).
    `foreign_reads` has the path, the monotonic time and the digest of each version of those that a cell read.
    `listed_names` has the monotonic time and the entries of its last listing of each physical directory.
    `rehashed_paths` are inputs whose times may lag their content, so only hashing reveals a write. If there
    are too many, the signatures of the inputs must not be checked before the monotonic `recheck_time`.
    `refusal` says why a call on a file of an abandoned task failed (outputs/orphaned_files.py).
    `has_denied_effect` says that a speculative task attempted one.
    `killed_programs` has the process id, process group id and number of each signal that may have ended one,
    and whether the program handled it.
    `failure` is the error that prevented completing the log.
    """

    inputs: list[Observation] = []
    writes: list[Write] = []
    notes: set[Note] = set()
    anchors: dict[str, str] = {}
    updatable_inputs: set[str] = set()
    import_inputs: set[str] = set()
    import_paths: dict[str, set[str]] = {}
    output_importers: set[str] = set()
    library_directories: set[str] = set()
    literal_paths: set[str] = set()
    dual_paths: set[str] = set()
    knows_location: bool = False
    derived_paths: dict[str, str] = {}
    commands: list[list[str]] = []
    connections: set[tuple[str, int]] = set()
    opened_for_update: list[str] = []
    transient_paths: set[str] = set()
    modified_in_place: list[str] = []
    versions_before_update: dict[str, tuple[bytes, bytes]] = {}
    replaced_zarr_files: dict[str, tuple[bytes, bytes]] = {}
    previous_entries: dict[str, PreviousEntry] = {}
    logged_texts: dict[str, str] = {}
    volatile_reasons: list[VolatileReason] = []
    new_paths: list[str] = []
    temporary_trees: list[str] = []
    staging_directory: str = ""
    staged_paths: list[str] = []
    refusal: str = ""
    is_unstaged: bool = False
    staging_failure: str = ""
    denied_path: str = ""
    unverified_path: str = ""
    rehashed_paths: set[str] = set()
    recheck_time: float = 0.0
    overwritten_paths: set[str] = set()
    closed_versions: dict[str, list[tuple[int, int, bytes, int] | None]] = {}
    probe_times: dict[str, float] = {}
    change_times: dict[str, float] = {}
    creation_times: dict[str, float] = {}
    link_change_times: dict[str, float] = {}
    foreign_paths: set[str] = set()
    foreign_reads: list[tuple[str, float, bytes]] = []
    listed_names: dict[str, tuple[float, set[str]]] = {}
    has_denied_effect: bool = False
    killed_programs: list[tuple[int, int, int, bool]] = []
    failure: str = ""

    def mark_volatile(self, subject: str, kind: VolatileKind = VolatileKind.OTHER) -> None:
        if (reason := VolatileReason(subject, kind)) not in self.volatile_reasons:
            self.volatile_reasons.append(reason)

    @property
    def touched_files(self) -> bool:
        """Whether the process may now cache external data, which would hide a read by later work."""
        kinds = (NoteKind.URL, NoteKind.URL_LISTING, NoteKind.IGNORE_READS)
        has_other_reads = any(note.kind in kinds for note in self.notes)
        return has_other_reads or bool(
            self.inputs or self.writes or self.modified_in_place or self.connections
        )
