"""The messages between a worker and its fork server and task processes."""

import errno
import os
import socket
from collections.abc import Sequence
from typing import NamedTuple, TypeAlias

import msgspec

from recell.execution.child.content_files import FileSignature
from recell.execution.messages import Ancestor, CallSource, Failure, Usage
from recell.formats.arguments import Argument
from recell.formats.blob import Blob
from recell.formats.content import NO_CONTENT, Content
from recell.formats.digest import Digest
from recell.formats.entry import Entry, Key
from recell.formats.task_tree import TaskTable
from recell.formats.trace import FileEffect, Observation, UpdatedFile
from recell.formats.volatility import VolatileReason
from recell.tracing.recording.access_log import AccessLog

HEADER_SIZE = 8
# The exit code of a task process that could not start for lack of processes, descriptors or memory.
NO_RESOURCES_EXIT_CODE = os.EX_TEMPFAIL
DEVICES_VARIABLE = "CUDA_VISIBLE_DEVICES"

_ENCODER = msgspec.msgpack.Encoder()


def encode_message(message: object) -> bytearray:
    data = bytearray(HEADER_SIZE)
    _ENCODER.encode_into(message, data, HEADER_SIZE)
    data[:HEADER_SIZE] = (len(data) - HEADER_SIZE).to_bytes(HEADER_SIZE, "little")
    return data


def receive_exactly(connection: socket.socket, size: int) -> bytearray:
    """Raises EOFError if the peer closes `connection` first."""
    data = bytearray(size)
    remaining = memoryview(data)
    while remaining:
        count = connection.recv_into(remaining)
        if not count:
            raise EOFError("the worker closed the connection")
        remaining = remaining[count:]
    return data


def receive_message(connection: socket.socket) -> bytearray:
    return receive_exactly(connection, int.from_bytes(receive_exactly(connection, HEADER_SIZE), "little"))


def is_resource_shortage(error: BaseException) -> bool:
    """Return whether `error`, raised while a process starts, can end when others release their resources."""
    if isinstance(error, OSError):
        return error.errno in (errno.EAGAIN, errno.EMFILE, errno.ENFILE, errno.ENOMEM)
    return isinstance(error, MemoryError) or error.args == ("can't start new thread",)


class _Message(msgspec.Struct, array_like=True, tag=True):
    pass


# The fork server


class Descriptors(NamedTuple):
    """What a task process shares with the worker.

    The process takes one byte from the `tokens` pipe before each task, so the worker revokes unstarted
    tasks atomically by draining it. It appends each TaskRecord to the `spool` file, which does not wake
    the worker, but survives a crash and can be read while a later task runs. `updates` is its UpdateGate.
    """

    connection: int
    updates: int
    tokens: int
    spool: int
    stdout: int
    stderr: int


class Fork(_Message):
    """Sent with the new process's Descriptors."""

    process_number: int


class Kill(_Message):
    """If it `retires_supervisor`, later processes get another supervisor than that of this one."""

    process_number: int
    retires_supervisor: bool = False


class Preload(_Message):
    modules: list[str]


class Exited(_Message):
    """`exit_code` is negative for a signal. If `has_modified_in_place`, its last task must not repeat."""

    process_number: int
    exit_code: int
    has_modified_in_place: bool


ForkServerRequest: TypeAlias = Fork | Kill | Preload


# Task processes


class LocalContent(msgspec.Struct, array_like=True, weakref=True):
    """A content's `frames`, or the file at `path` that the worker has verified, or neither."""

    frames: list[memoryview]
    path: str = ""
    signature: FileSignature | None = None
    chunked_frame_count: int = 0


class RunBatch(msgspec.Struct, array_like=True):
    """`group_data` is an encoded TaskGroup, or empty to repeat the previous one.

    `contents` has every stored content that the group and `argument_lists` reference, except those in
    the `content_part_count` messages of the same type as `contents` that follow this one.
    `call_ids` are those of the calls, and `ancestor_lists` has their ancestors if they are nested.
    """

    group_data: bytes
    argument_lists: list[Sequence[Argument]]
    contents: dict[Content, LocalContent]
    call_ids: list[int]
    ancestor_lists: list[Sequence[Ancestor]]
    depth: int = 0
    charged_user: str = ""
    devices: str | None = None  # The GPUs of tasks that declare some.
    source: CallSource | None = None
    content_part_count: int = 0


class TaskDetails(msgspec.Struct, omit_defaults=True):
    """The parts of a TaskRecord that a pure, silent, successful task lacks.

    `observations` and `effects` are those of its nested tasks and its libraries.
    If it `has_nested_changes`, those tasks have changed a file in a way that must not be repeated.
    """

    log: AccessLog | None = None
    stdout: str = ""
    stderr: str = ""
    output_sizes: tuple[int, int] = (0, 0)  # In bytes, with what those two texts omit.
    failure: Failure | None = None
    missing_digests: list[Digest] = []
    observations: list[Observation] = []
    effects: list[FileEffect] = []
    volatile_reasons: list[VolatileReason] = []
    updated_files: list[UpdatedFile] = []
    task_tree: Content = NO_CONTENT
    has_nested_changes: bool = False
    absent_inputs: list[Observation] = []  # Those of the Origins of its nested tasks.


class TaskRecord(msgspec.Struct, array_like=True, gc=False):
    """One finished attempt. `blobs` are those of `result` that no UploadBlobs has carried.

    A small result arrives as its `frames` instead, from which the worker computes both.
    """

    result: Content
    blobs: list[Blob]
    duration: float
    flags: int
    details: TaskDetails | None
    frames: list[bytes] | None = None
    usage: Usage | None = None  # It also covers the preceding records that have none.


class Started(_Message):
    """`loaded_modules` are separated by spaces."""

    process_id: int
    loaded_modules: str


class BatchFinished(_Message):
    """The batch loaded `imported_modules`. If `is_exiting`, the process is not reusable.

    It ran no task if its libraries read `outdated_variables` with other values than the group has, or were
    changed by the import of `foreign_patches`, which the group does not use. Nor did it if the fork
    server has imported `threaded_packages`, whose threads a fork does not copy.
    `setup_duration` is the time spent on work that later batches of the group will not repeat.
    """

    is_exiting: bool
    imported_modules: list[str]
    outdated_variables: list[str]
    foreign_patches: list[str]
    threaded_packages: list[str]
    setup_duration: float


class SetBlocked(_Message):
    is_blocked: bool


class NestedTasks(_Message):
    """The running attempt `attempt_id` submits tasks, and is about to receive the results in `tables`."""

    attempt_id: bytes
    tables: list[TaskTable]


class UploadBlobs(_Message):
    """Answered once the upload has started, or once all uploads are durable if `wait_until_durable`."""

    blobs: list[Blob]
    wait_until_durable: bool


class GetContents(_Message):
    contents: list[Content]


class GetInMemory(_Message):
    """Asks for a content whose file is absent or was modified."""

    content: Content


class CreateResultFile(_Message):
    """Answered with the path at which to write a chunked result, or with "" if it must be streamed."""

    size: int


class CreateBlockFile(_Message):
    """Answered with the path at which to leave a block for a later task, or with ""."""

    digest: Digest
    size: int


class TakeBlockFile(_Message):
    """Answered with the path of that file, which is not verified, or with ""."""

    digest: Digest


class CreateTransientFile(_Message):
    """Answered with the path at which to write transient values, or with "" if they do not fit."""

    size: int


class TransientValue(msgspec.Struct, array_like=True):
    """A value that tasks will load `use_count` times. It is in the store if it has a `content`."""

    digest: Digest
    size: int
    use_count: int
    content: Content = b""


class AddTransients(_Message):
    """Lists that file's values in order. Answered with whether they must be put in the store too."""

    values: list[TransientValue]


class TransientCopy(msgspec.Struct, array_like=True):
    """An unverified range of a file, with a value of the worker `holder`. Or else a stored `content`."""

    holder: str = ""
    path: str = ""
    offset: int = 0
    size: int = 0
    content: Content = b""


class GetTransients(_Message):
    """Answered with a TransientCopy, or None, for each of `digests`."""

    digests: list[Digest]


class ReleaseTransients(_Message):
    """Counts one use of each value, given by its holder and digest."""

    uses: list[tuple[str, Digest]]


class UploadResultFile(_Message):
    """Answered with whether the worker has started to upload that file and the other `blobs` of `content`."""

    content: Content
    frame_count: int
    chunk_digests: list[Digest]
    chunk_sizes: list[int]
    blobs: list[Blob]


class PutFile(_Message):
    path: str


class GetFile(_Message):
    content: Content
    path: str


class FindMissing(_Message):
    contents: list[Content]


class LookupEntries(_Message):
    keys: list[Key]


class PublishEntries(_Message):
    pairs: list[tuple[Key, Entry]]


class AcquireLock(_Message):
    """Answered once the running attempt holds the AttemptLock of its call."""


class StoreResponse(msgspec.Struct, array_like=True):
    """An encoded `value`, or the message of an `error` and the digests that it reports as missing."""

    value: bytes
    error: str = ""
    missing_digests: tuple[Digest, ...] = ()


StoreRequest: TypeAlias = (
    UploadBlobs
    | AcquireLock
    | GetContents
    | GetInMemory
    | CreateResultFile
    | UploadResultFile
    | CreateBlockFile
    | TakeBlockFile
    | CreateTransientFile
    | AddTransients
    | GetTransients
    | ReleaseTransients
    | PutFile
    | GetFile
    | FindMissing
    | LookupEntries
    | PublishEntries
)
ProcessMessage: TypeAlias = Started | BatchFinished | SetBlocked | NestedTasks | StoreRequest
