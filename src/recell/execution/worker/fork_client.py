"""The worker's handle of its fork server."""

import asyncio
import contextlib
import itertools
import os
import signal
import socket
import subprocess
import sys
from collections.abc import Iterable, Sequence

import msgspec

from recell.execution.child import channel
from recell.formats.thread_pool import BestEffortThreadPool

# Each slot is one core, so numerical libraries default to one thread.
THREAD_VARIABLES = (
    "OMP_NUM_THREADS",
    "OPENBLAS_NUM_THREADS",
    "MKL_NUM_THREADS",
    "NUMEXPR_NUM_THREADS",
    "NUMBA_NUM_THREADS",
)


class ForkClient:
    """Starts a fork server. Requests never block the event loop, and take effect in order.

    `modules` are those that processes forked from now on have already imported. `use_count` is positive while
    results of its processes may be unsaved: their staged files disappear with the server.
    Processes with fewer than `min_module_count` preloaded modules are replaced.
    """

    def __init__(
        self,
        supervisor_count: int,
        scratch_directory: str,
        environ: dict[str, str],
        hidden_distributions: Iterable[str] = (),
    ) -> None:
        self.modules: set[str] = set()
        self.import_order: list[str] = []
        self.is_running = True
        self.use_count = self.min_module_count = 0
        self._loop = asyncio.get_running_loop()
        self._process_numbers = itertools.count()
        self._exits: dict[int, asyncio.Future[channel.Exited]] = {}
        self._sender = BestEffortThreadPool(1, "fork-client")
        self._connection, remote = socket.socketpair()
        arguments = [str(remote.fileno()), str(supervisor_count), scratch_directory, *hidden_distributions]
        with remote:
            self.process = subprocess.Popen(
                [sys.executable, "-P", "-m", "recell.execution.child.fork_server", *arguments],
                stdin=subprocess.DEVNULL,
                env={**dict.fromkeys(THREAD_VARIABLES, "1"), **environ, "PYTHONHASHSEED": "0"},
                pass_fds=[remote.fileno()],
                start_new_session=True,
            )
        self._loop.add_reader(self._connection.fileno(), self._read_exit)

    def preload_modules(self, names: Iterable[str]) -> None:
        if new_names := [name for name in names if name not in self.modules]:
            self.modules = self.modules.union(new_names)
            self.import_order += new_names
            self._send_request(channel.Preload(new_names))

    def fork_process(self, descriptors: channel.Descriptors) -> tuple[int, asyncio.Future[channel.Exited]]:
        """Return the new process's number and its future exit. Takes ownership of `descriptors`."""
        process_number = next(self._process_numbers)
        exited = self._exits[process_number] = self._loop.create_future()
        self._send_request(channel.Fork(process_number), descriptors)
        return process_number, exited

    def kill_process(self, process_number: int, retires_supervisor: bool = False) -> None:
        if process_number in self._exits:
            self._send_request(channel.Kill(process_number, retires_supervisor))

    def kill_if_idle(self) -> None:
        """Kill the fork server if nothing uses it. Unlike `close`, keep the scratch directory."""
        if not self._exits and not self.use_count:
            self.process.kill()

    def close(self) -> None:
        """Make the fork server kill its task processes and exit."""
        if not self.is_running:
            return
        self.is_running = False
        self._loop.remove_reader(self._connection.fileno())
        self._sender.submit(self._connection.close)
        self._sender.shutdown(wait=False)
        while self._exits:
            process_number, exited = self._exits.popitem()
            exited.set_result(channel.Exited(process_number, -signal.SIGKILL, has_modified_in_place=False))

    def _send_request(self, request: channel.ForkServerRequest, descriptors: Sequence[int] = ()) -> None:
        def send_data(data: bytearray) -> None:
            with contextlib.suppress(ConnectionError):
                sent_size = socket.send_fds(self._connection, [data], descriptors) if descriptors else 0
                self._connection.sendall(data[sent_size:])
            for descriptor in descriptors:
                os.close(descriptor)

        if self.is_running:
            self._sender.submit(send_data, channel.encode_message(request))

    def _read_exit(self) -> None:
        try:
            message = msgspec.msgpack.decode(channel.receive_message(self._connection), type=channel.Exited)
        except (EOFError, ConnectionError):
            self.close()
        else:
            self._exits.pop(message.process_number).set_result(message)
