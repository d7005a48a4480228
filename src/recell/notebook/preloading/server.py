"""A process that imports modules, executes no cell, and forks cell processes (journal/preload-servers.md).

server ─> monitor ─> cell process

The monitor reports the cell process's exit to the controller, so a server can exit at any time.
"""

import contextlib
import gc
import importlib
import marshal
import os
import signal
import socket
import sys
import threading
import time
from collections.abc import Sequence
from typing import NamedTuple, NoReturn

from recell.fingerprint.edited_packages import preload_records
from recell.fingerprint.environment import preload_metadata
from recell.formats.cyclic_gc import pause_cyclic_gc
from recell.formats.native_threads import has_unforkable_threads
from recell.formats.stopwatch import preparation_time
from recell.notebook.controller import servers
from recell.notebook.preloading import inheritance
from recell.notebook.preloading.import_inputs import ImportInputs
from recell.notebook.preloading.libraries import PreloadedLibraries

# In seconds.
IDLE_TIMEOUT = 1800.0
SESSION_POLL_INTERVAL = 2.0
# A server exits once this many others have started in its session since its last use.
MAX_SERVER_COUNT = 6

# The standard streams, the listener and the listing of these.
_DESCRIPTOR_COUNT = 5
# These import no module outside recell that a new interpreter lacks when its first cell executes.
_ENGINE_MODULES = (
    *("notebook.cell_process", "notebook.cell_recorder", "notebook.ipython.headless_shell"),
    *("client.task", "client.evaluator", "client.awaited_inputs", "client.import_prefetch"),
    *("notebook.ipython.headless_cells", "tracing.outputs.close_watch", "tracing.outputs.writer_locks"),
)


class ForkedProcess(NamedTuple):
    """`descriptors` are the cell process's ends of its three pipes."""

    descriptors: list[int]
    libraries: PreloadedLibraries | None


class PreloadServer:
    """`specification` is the value of SERVER_VARIABLE. `engine_modules` are relative to `recell`."""

    def __init__(
        self,
        specification: str,
        engine_modules: Sequence[str] = _ENGINE_MODULES,
        libraries_class: type[PreloadedLibraries] = PreloadedLibraries,
    ) -> None:
        descriptor, jupyter_id, module_names, self._notebook_path = specification.split("\n", 3)
        self._engine_modules, self._libraries_class = engine_modules, libraries_class
        self._jupyter_id = int(jupyter_id)
        self._listener = socket.socket(fileno=int(descriptor))
        self._listener.set_inheritable(False)
        self._module_names = tuple(module_names.split())
        self._attributes = servers.describe_attributes(os.getpid())
        self._variables = inheritance.copy_variables()
        for name in servers.get_request_variables(self._jupyter_id):
            self._variables.pop(name, None)
        self._inputs = ImportInputs()
        self._libraries: PreloadedLibraries | None = None
        self._use_time, self._newer_server_count = time.monotonic(), 0
        # One that cannot fork keeps its address, or else each run would start another.
        self._can_fork = False

    def serve_requests(self) -> ForkedProcess:
        """Return only in a cell process."""
        for address in servers.list_addresses(self._jupyter_id):
            with contextlib.suppress(OSError):
                if connection := servers.connect_to_server(address):
                    with contextlib.closing(connection):
                        connection.send(marshal.dumps(("started",)))
        with contextlib.suppress(Exception), pause_cyclic_gc():  # The run reports the error of an import.
            self._preload_modules()
        if not self._inputs.take_snapshot():
            self._exit()
        # As after a cell's imports (frozen_libraries.py). A full collection would also copy a fork's pages.
        gc.freeze()
        os.chdir("/")
        signal.signal(signal.SIGCHLD, signal.SIG_IGN)
        self._listener.listen()
        self._listener.settimeout(SESSION_POLL_INTERVAL)
        while time.monotonic() < self._use_time + IDLE_TIMEOUT and servers.is_owner_running(self._jupyter_id):
            with contextlib.suppress(OSError, EOFError), self._listener.accept()[0] as connection:
                if process := self._handle_request(connection):
                    return process
        self._exit()

    def _preload_modules(self) -> None:
        for name in self._engine_modules:
            importlib.import_module(f"recell.{name}")
        if self._notebook_path:
            self._libraries = self._libraries_class(self._notebook_path, self._module_names, self._inputs)
        preload_metadata()
        preload_records()
        preparation_time.close_statistics()
        self._can_fork = not (
            (self._libraries and not self._libraries.can_fork)
            or self._inputs.has_temporary_directory
            or len(os.listdir("/proc/self/fd")) > _DESCRIPTOR_COUNT  # Forks would share an open file.
            or threading.active_count() > 1
            or has_unforkable_threads(set())
        )

    def _handle_request(self, connection: socket.socket) -> ForkedProcess | None:
        process_id, user_id = servers.get_peer(connection)
        if user_id != os.geteuid():
            return None
        connection.settimeout(SESSION_POLL_INTERVAL)
        data, received, *_ = socket.recv_fds(
            connection, servers.MAX_MESSAGE_SIZE, servers.MAX_DESCRIPTOR_COUNT
        )
        with contextlib.ExitStack() as stack:
            for descriptor in received:
                stack.callback(os.close, descriptor)
            match marshal.loads(data):
                case ("started",):
                    self._newer_server_count += 1
                    if self._newer_server_count >= MAX_SERVER_COUNT:
                        self._exit()
                case ("replace", module_names) if module_names != self._module_names:
                    self._exit()
                case ("fork", *request) if servers.describe_attributes(process_id) == self._attributes:
                    if self._inputs.has_changed():
                        self._exit()
                    self._use_time, self._newer_server_count = time.monotonic(), 0
                    if self._can_fork and os.fork() == 0:
                        stack.pop_all()
                        try:
                            return self._fork_cell_process(connection, received, *request)
                        except BaseException:  # The controller then starts a new interpreter.
                            os._exit(1)
        return None

    def _fork_cell_process(
        self,
        connection: socket.socket,
        received: list[int],
        targets: list[int],
        group_id: int,
        arguments: list[str],
        original_arguments: list[str],
        variables: dict[bytes, bytes],
    ) -> ForkedProcess:
        self._listener.close()
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        if process_id := os.fork():
            _monitor_process(process_id, connection, received)
        if group_id:
            os.setpgid(0, group_id)
        else:  # A Jupyter kernel
            os.setsid()
        *pipes, directory, reply = inheritance.install_descriptors([*received, connection.detach()], targets)
        os.fchdir(directory)
        os.close(directory)
        sys.argv[:], sys.orig_argv[:] = arguments, original_arguments
        inheritance.replace_variables(self._variables | variables)
        inheritance.reset_module_state()
        if self._libraries:
            self._libraries.prepare_fork()
        os.write(reply, marshal.dumps(os.getpid()))
        os.close(reply)
        return ForkedProcess(pipes, self._libraries)

    def _exit(self) -> NoReturn:
        """Release the address before a client sees the end of its connection."""
        self._listener.close()
        os._exit(0)


def _monitor_process(process_id: int, connection: socket.socket, received: list[int]) -> NoReturn:
    # With a parent in this session, the command's process group would not be orphaned when its shell exits,
    # and a stopped run would get no SIGHUP.
    os.setsid()
    for descriptor in received:
        os.close(descriptor)
    _, status, usage = os.wait4(process_id, 0)
    connection.send(marshal.dumps((status, usage.ru_maxrss)))
    os._exit(0)
