"""The worker's handle of one task process."""

import asyncio
import contextlib
import logging
import os
import signal
import socket
from collections.abc import Sequence
from typing import Protocol

import msgspec

from recell.execution.child import channel
from recell.execution.child.output import read_output
from recell.execution.messages import Failure
from recell.execution.protocol import MAX_LEASE_SIZE, GroupId, TaskFailure, TaskId
from recell.execution.worker.fork_client import ForkClient
from recell.execution.worker.live_output import StreamTail
from recell.formats.system_calls import create_anonymous_file
from recell.formats.task_tree import TaskTable
from recell.rpc.background import BackgroundTasks
from recell.tracing.outputs.update_gate import GATE_MESSAGE, UpdatedFile, UpdateRequest

_logger = logging.getLogger(__name__)
_MESSAGE_DECODER = msgspec.msgpack.Decoder(channel.ProcessMessage)
_RECORD_DECODER = msgspec.msgpack.Decoder(channel.TaskRecord)
_MAX_RETAINED_SPOOL_SIZE = 8 * 1024 * 1024
_STREAM_BUFFER_SIZE = 8 * 1024 * 1024
# A killed process in an uninterruptible wait keeps its slot for at most this many seconds.
KILL_TIMEOUT = 5.0
# A reader outlives the handle of a closed process, and the event loop references it only weakly.
_reader_tasks = BackgroundTasks()


class BatchListener(Protocol):
    """Serves the requests that tasks make while they run."""

    def set_blocked(self, is_blocked: bool) -> None: ...

    def expect_nested_tasks(self) -> None: ...

    async def serve_request(self, request: channel.StoreRequest) -> channel.StoreResponse: ...

    async def authorize_update(self, request: UpdateRequest, file: UpdatedFile | None) -> bool:
        """Return whether the running task may proceed with `request`. If not, kill its process."""


class TaskProcess:
    """Forks a process, which then runs one batch at a time.

    `idle` resolves when the process has started, has finished its batch, or has died.
    """

    def __init__(self, fork_client: ForkClient) -> None:
        self.preloaded_modules = fork_client.modules
        self.loaded_modules: frozenset[str] = frozenset()
        self.imported_modules: list[str] = []
        self.new_modules: list[str] = []  # Those of the last batch.
        self.setup_duration = 0.0
        self.outdated_variables: list[str] = []
        self.foreign_patches: list[str] = []
        self.threaded_packages: list[str] = []
        self.group_id: GroupId = b""
        self.devices: str | None = None  # Those of its batches. CUDA reads them once.
        # Those of NestedTasks. A process runs no further task after a parent.
        self.parent_attempt_id = b""
        self.nested_tables: list[TaskTable] = []
        self.is_reusable = True
        self.has_died = False
        self.idle: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self.fork_client = fork_client
        self._listener: BatchListener | None = None
        self._process_id = 0
        self._internal_error = ""
        self.spool_offset = 0
        with contextlib.ExitStack() as cleanup:  # Any allocation can fail at the descriptor limit.

            def track_descriptor(descriptor: int) -> int:
                cleanup.callback(os.close, descriptor)
                return descriptor

            self._token_reader, self._token_writer = map(track_descriptor, os.pipe())
            os.set_blocking(self._token_reader, False)
            files = [track_descriptor(create_anonymous_file("recell-task")) for _ in range(3)]
            self._spool, self._stdout, self._stderr = files
            connection, remote = map(cleanup.enter_context, socket.socketpair())
            updates, remote_updates = map(cleanup.enter_context, socket.socketpair())
            shared = [track_descriptor(os.dup(item)) for item in (self._token_reader, *files)]
            cleanup.pop_all()
        descriptors = channel.Descriptors(remote.detach(), remote_updates.detach(), *shared)
        self._number, self._exit = fork_client.fork_process(descriptors)
        self._update_task = asyncio.create_task(self._serve_update_gate(updates))
        self._update_task.add_done_callback(lambda _: updates.close())
        _reader_tasks.start_task(self._read_messages(connection))

    def start_batch(self, group_id: GroupId, batch: channel.RunBatch, listener: BatchListener) -> None:
        """Requires an idle, reusable process whose records have all been read."""
        if group_id == self.group_id:
            batch.group_data = b""
        if self.spool_offset > _MAX_RETAINED_SPOOL_SIZE:
            os.ftruncate(self._spool, 0)
        self.group_id, self._listener, self.spool_offset = group_id, listener, 0
        self.devices = batch.devices
        self.idle = asyncio.get_running_loop().create_future()
        os.lseek(self._spool, 0, os.SEEK_SET)
        os.write(self._token_writer, bytes(len(batch.argument_lists)))
        self._writer.write(channel.encode_message(batch))

    def send_content_parts(self, parts: Sequence[bytearray]) -> None:
        """Send the messages that the batch has announced, as fast as the process reads them."""

        async def write_parts() -> None:
            with contextlib.suppress(ConnectionError):
                for part in parts:
                    if not self._writer.is_closing():
                        self._writer.write(part)
                        await self._writer.drain()

        _reader_tasks.start_task(write_parts())

    def has_lacked_resources(self) -> bool:
        """Return whether the process could not start, for lack of processes, descriptors or memory."""
        has_failed_start = not self._process_id and self._exit.done()
        return has_failed_start and self._exit.result().exit_code == channel.NO_RESOURCES_EXIT_CODE

    def revoke_unstarted(self) -> int:
        """Prevent the tasks at the end of the batch from starting, and return their count."""
        try:
            return len(os.read(self._token_reader, MAX_LEASE_SIZE))
        except BlockingIOError:
            return 0

    def read_records(self) -> list[channel.TaskRecord]:
        """Return the records of the tasks that finished since the last call, in order."""
        # The process shares the file offset. Pages beyond it are kept, to be overwritten without a fault.
        size = os.lseek(self._spool, 0, os.SEEK_CUR) - self.spool_offset
        data = memoryview(os.pread(self._spool, size, self.spool_offset))
        records, offset = [], 0
        while (start := offset + channel.HEADER_SIZE) <= len(data):
            end = start + int.from_bytes(data[offset:start], "little")
            if end > len(data):
                break
            records.append(_RECORD_DECODER.decode(data[start:end]))
            offset = end
        self.spool_offset += offset
        return records

    def read_output_tails(self, max_size: int) -> list[StreamTail]:
        """Return up to `max_size` bytes of the running task's standard output and standard error."""
        tails = []
        for descriptor in (self._stdout, self._stderr):
            start = max((size := os.fstat(descriptor).st_size) - max_size, 0)
            data = os.pread(descriptor, size - start, start)  # The task may have just ended and truncated it.
            tails.append(StreamTail(data, size) if len(data) == size - start else StreamTail(b"", 0))
        return tails

    def get_process_id(self) -> int:
        return self._process_id

    def has_received_sigkill(self) -> bool:
        return self._exit.done() and self._exit.result().exit_code == -signal.SIGKILL

    def describe_death(self, task_id: TaskId, task_name: str, kill_reason: str) -> TaskFailure:
        """Requires `has_died`. `kill_reason` is empty unless the worker killed the process."""
        exited = self._exit.result() if self._exit.done() else channel.Exited(0, -signal.SIGKILL, True)
        code = exited.exit_code
        if kill_reason or self._internal_error:
            cause = kill_reason or self._internal_error
        elif self.has_lacked_resources():
            cause = "could not start, because its worker lacks processes (ulimit -u), descriptors or memory"
        elif code >= 0:
            cause = f"ended its process with exit code {code}"
        else:
            cause = f"was killed by signal {-code} ({signal.strsignal(-code)})"
            cause += ", probably for lack of memory" if code == -signal.SIGKILL else ""
        stdout, stderr = read_output(self._stdout), read_output(self._stderr)
        can_retry = not exited.has_modified_in_place
        failure = Failure(
            f"Task {task_name} {cause}", stdout=stdout, stderr=stderr, has_modified_in_place=not can_retry
        )
        return TaskFailure(task_id, failure, crashed=not kill_reason, can_retry=can_retry)

    def kill(self, is_blocked: bool = False) -> None:
        """If the process `is_blocked` in a file operation, so may be its supervisor, which is replaced."""
        self.is_reusable = False
        self.fork_client.kill_process(self._number, is_blocked)
        self._update_task.cancel()
        if not self.idle.done():
            timer = asyncio.get_running_loop().call_later(KILL_TIMEOUT, self._declare_death)
            self.idle.add_done_callback(lambda _: timer.cancel())

    def close(self) -> None:
        self.kill()
        for descriptor in (self._token_reader, self._token_writer, self._spool, self._stdout, self._stderr):
            os.close(descriptor)

    async def _read_messages(self, connection: socket.socket) -> None:
        reader, self._writer = await asyncio.open_unix_connection(sock=connection, limit=_STREAM_BUFFER_SIZE)
        # A process that the task forked may keep the connection open after the task process has died.
        self._exit.add_done_callback(lambda _: _shut_down(connection))
        try:
            while True:
                size = int.from_bytes(await reader.readexactly(channel.HEADER_SIZE), "little")
                message = _MESSAGE_DECODER.decode(await reader.readexactly(size))
                await self._handle_message(message)
                if isinstance(message, channel.BatchFinished) and message.is_exiting:
                    return
        except Exception as error:
            if not isinstance(error, asyncio.IncompleteReadError | ConnectionError | msgspec.DecodeError):
                _logger.exception("failed to handle a message of task process %d", self._process_id)
                self._internal_error = f"was killed because its worker raised {error!r}"
            self.kill()
            await asyncio.shield(self._exit)
            self._declare_death()
        finally:
            self._writer.close()

    async def _serve_update_gate(self, updates: socket.socket) -> None:
        updates.setblocking(False)
        with contextlib.suppress(ConnectionError):
            while data := await asyncio.get_running_loop().sock_recv(updates, GATE_MESSAGE.size):
                request, has_file, *digests = GATE_MESSAGE.unpack(data)
                file = UpdatedFile(*digests) if has_file else None
                if self._listener and not await self._listener.authorize_update(UpdateRequest(request), file):
                    return
                updates.send(b"\0")

    async def _handle_message(self, message: channel.ProcessMessage) -> None:
        if isinstance(message, channel.Started):
            self._process_id, self.loaded_modules = (
                message.process_id,
                frozenset(message.loaded_modules.split()),
            )
            self._set_idle()
        elif isinstance(message, channel.BatchFinished):
            self.is_reusable &= not message.is_exiting
            self.imported_modules += message.imported_modules
            self.new_modules = message.imported_modules
            self.setup_duration = message.setup_duration
            self.outdated_variables = message.outdated_variables
            self.foreign_patches = message.foreign_patches
            self.threaded_packages = message.threaded_packages
            self._set_idle()
        elif self._listener is None:
            raise ConnectionAbortedError("the process sent a request between batches")
        elif isinstance(message, channel.NestedTasks):
            self.nested_tables += message.tables
            if not self.parent_attempt_id:
                self.parent_attempt_id = message.attempt_id
                self._listener.expect_nested_tasks()
        elif isinstance(message, channel.SetBlocked):
            self._listener.set_blocked(message.is_blocked)
        else:
            response = await self._listener.serve_request(message)
            if not self._writer.is_closing():
                self._writer.write(channel.encode_message(response))

    def _declare_death(self) -> None:
        self.has_died = True
        self._set_idle()

    def _set_idle(self) -> None:
        self._listener = None
        if not self.idle.done():
            self.idle.set_result(None)


def _shut_down(connection: socket.socket) -> None:
    with contextlib.suppress(OSError):
        connection.shutdown(socket.SHUT_RD)
