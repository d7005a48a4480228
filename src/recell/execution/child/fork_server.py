"""A process that imports libraries, runs no user code, and forks task processes on request."""

import contextlib
import ctypes
import gc
import importlib
import itertools
import os
import selectors
import shutil
import signal
import socket
import sys
import time
import traceback
from collections import Counter, deque
from typing import NamedTuple, NoReturn

import msgspec

from recell.execution.child import channel
from recell.execution.child.descendants import kill_descendants, mark_task_process
from recell.execution.child.distributed_locks import redirect_locks
from recell.execution.child.hidden_distributions import hide_distributions
from recell.execution.child.libraries import cache_library_states
from recell.execution.child.patching_imports import watch_import
from recell.execution.child.task_loop import serve_batches
from recell.execution.child.termination import install_termination_handler
from recell.execution.child.thread_pools import detect_threads, list_thread_pools, reset_thread_pool
from recell.formats.frame_stack import call_with_large_stack
from recell.formats.memory import retain_freed_buffers
from recell.formats.module_names import get_package
from recell.libraries.import_hooks import call_after_import
from recell.tracing.hooks.import_files import record_import_files
from recell.tracing.hooks.imports import preloaded_packages
from recell.tracing.seccomp.launcher import Supervisor
from recell.tracing.tracer import install_hooks

# A retired supervisor's staged files stay for this many seconds, so that the worker can still save them.
RETIREMENT_DURATION = 600.0

_PR_SET_PDEATHSIG = 1
_PR_SET_CHILD_SUBREAPER = 36
_REQUEST_DECODER = msgspec.msgpack.Decoder(channel.ForkServerRequest)
_prctl = getattr(ctypes.CDLL(None), "prctl", None)


class _Child(NamedTuple):
    process_number: int
    supervisor: Supervisor | None


class ForkServer:
    """Its task processes share up to `supervisor_count` tracing supervisors."""

    def __init__(self, connection: socket.socket, supervisor_count: int) -> None:
        self._connection = connection
        self._supervisor_count = supervisor_count
        self._supervisors: dict[int, Supervisor] = {}
        self._retired: deque[tuple[float, Supervisor]] = deque()  # Each with the time of its retirement.
        self._children: dict[int, _Child] = {}
        self._signal_reader, self._signal_writer = socket.socketpair()
        self._signal_writer.setblocking(False)
        signal.set_wakeup_fd(self._signal_writer.fileno(), warn_on_full_buffer=False)
        signal.signal(signal.SIGCHLD, _ignore_signal)
        # A batch system signals every process of a job, but a draining worker lets its tasks finish.
        install_termination_handler()
        if _prctl:
            _prctl(_PR_SET_CHILD_SUBREAPER, 1)
        retain_freed_buffers()
        install_hooks()
        call_after_import("distributed", redirect_locks)
        cache_library_states()
        # Listing them in a task process would copy every page that holds one of the names.
        self._loaded_modules = " ".join(sys.modules)

    def serve_requests(self) -> None:
        """Serve until the worker exits, then kill every task process."""
        try:
            # `select.select` rejects descriptors from 1,024 on, and the worker chooses the connection's.
            with contextlib.suppress(EOFError, ConnectionError), selectors.PollSelector() as selector:
                for source in (self._connection, self._signal_reader):
                    selector.register(source, selectors.EVENT_READ)
                while True:
                    readable = [key.fileobj for key, _ in selector.select()]
                    if self._connection in readable:
                        self._handle_request()
                    if self._signal_reader in readable:
                        self._signal_reader.recv(4096)
                        self._reap_children()
        finally:
            signal.set_wakeup_fd(-1)
            for process_id in self._children:
                _kill_process_group(process_id)
            kill_descendants(())

    def _handle_request(self) -> None:
        header, descriptors, _, _ = socket.recv_fds(self._connection, 1, len(channel.Descriptors._fields))
        header += channel.receive_exactly(self._connection, channel.HEADER_SIZE - len(header))
        body = channel.receive_exactly(self._connection, int.from_bytes(header, "little"))
        match _REQUEST_DECODER.decode(body):
            case channel.Fork(process_number):
                self._fork_child(process_number, channel.Descriptors(*descriptors))
            case channel.Kill(process_number, retires_supervisor):
                for process_id, child in self._children.items():
                    if child.process_number == process_number:
                        _kill_process_group(process_id)
                        if retires_supervisor:
                            self._retire_supervisor(child.supervisor)
            case channel.Preload(modules):
                _import_modules(modules)
                preloaded_packages.update(sys.modules.keys() - self._loaded_modules.split())
                self._loaded_modules = " ".join(sys.modules)

    def _retire_supervisor(self, supervisor: Supervisor | None) -> None:
        for index in [index for index, item in self._supervisors.items() if item is supervisor]:
            self._retired.append((time.monotonic(), self._supervisors.pop(index)))

    def _fork_child(self, process_number: int, descriptors: channel.Descriptors) -> None:
        try:
            self._start_child(process_number, descriptors)
        except Exception as error:
            if not channel.is_resource_shortage(error):
                raise
            message = channel.Exited(process_number, channel.NO_RESOURCES_EXIT_CODE, False)
            self._connection.sendall(channel.encode_message(message))
        for descriptor in descriptors:
            os.close(descriptor)

    def _start_child(self, process_number: int, descriptors: channel.Descriptors) -> None:
        while self._retired and self._retired[0][0] < time.monotonic() - RETIREMENT_DURATION:
            self._retired.popleft()[1].close()
        loads = Counter(child.supervisor for child in self._children.values())
        index = min(range(self._supervisor_count), key=lambda item: loads[self._supervisors.get(item)])
        if _prctl and not (index in self._supervisors and self._supervisors[index].is_running()):
            self._supervisors[index] = Supervisor.start()
        gc.freeze()  # A collection in the child would copy every page that holds a preloaded object.
        pools = list_thread_pools()
        process_id = os.fork()
        if process_id == 0:
            for pool in pools:
                reset_thread_pool(pool)
            self._run_child(descriptors, self._supervisors.get(index))
        with contextlib.suppress(OSError):
            os.setpgid(process_id, process_id)
        self._children[process_id] = _Child(process_number, self._supervisors.get(index))

    def _run_child(self, descriptors: channel.Descriptors, supervisor: Supervisor | None) -> NoReturn:
        try:
            if _prctl:
                _prctl(_PR_SET_PDEATHSIG, int(signal.SIGKILL))
            mark_task_process()
            signal.set_wakeup_fd(-1)
            signal.signal(signal.SIGCHLD, signal.SIG_DFL)
            os.register_at_fork(after_in_child=lambda: signal.signal(signal.SIGTERM, signal.SIG_DFL))
            for inherited in (self._connection, self._signal_reader, self._signal_writer):
                inherited.close()
            for descriptor in descriptors:
                os.set_inheritable(descriptor, False)
            with contextlib.suppress(EOFError, ConnectionError):
                serve_batches(descriptors, supervisor, self._loaded_modules)
            os._exit(0)
        except BaseException as error:
            traceback.print_exc()
            if channel.is_resource_shortage(error):
                os._exit(channel.NO_RESOURCES_EXIT_CODE)
        finally:
            os._exit(1)

    def _reap_children(self) -> None:
        with contextlib.suppress(ChildProcessError):
            while (result := os.waitpid(-1, os.WNOHANG))[0]:
                if child := self._children.pop(result[0], None):
                    _kill_process_group(result[0])
                    kill_descendants(self._children)
                    supervisor = child.supervisor
                    has_modified = bool(supervisor and supervisor.has_modified_in_place(result[0]))
                    message = channel.Exited(
                        child.process_number, os.waitstatus_to_exitcode(result[1]), has_modified
                    )
                    self._connection.sendall(channel.encode_message(message))


def _import_modules(modules: list[str]) -> None:
    for package, names in itertools.groupby(
        (name for name in modules if name not in sys.modules), get_package
    ):
        # `record_import_files` installs hooks, which must not count as patches by `package`.
        with record_import_files(), watch_import(package), detect_threads(package):
            for name in names:
                # A task that needs the module repeats the import and reports the error.
                with contextlib.suppress(Exception, SystemExit):
                    importlib.import_module(name)
    if plugins := sys.modules.get("xarray.backends.plugins"):
        with contextlib.suppress(Exception):
            plugins.list_engines()  # Scans every installed distribution once per process.
    cache_library_states()
    sys.stdout.flush()
    sys.stderr.flush()


def _kill_process_group(process_id: int) -> None:
    with contextlib.suppress(ProcessLookupError, PermissionError):
        os.killpg(process_id, signal.SIGKILL)


def _ignore_signal(*_: object) -> None:
    """Unlike SIG_IGN, a handler is not inherited by the programs that tasks execute."""


def run_fork_server(descriptor: int, supervisor_count: int, scratch_directory: str) -> None:
    """Remove the worker's `scratch_directory` at exit, because a killed worker cannot."""
    # Under memory pressure the kernel then kills a task process, which inherits this, before a node.
    with contextlib.suppress(OSError), open("/proc/self/oom_score_adj", "w") as file:
        file.write("500")
    ForkServer(socket.socket(fileno=descriptor), supervisor_count).serve_requests()
    shutil.rmtree(scratch_directory, ignore_errors=True)


if __name__ == "__main__":
    hide_distributions(sys.argv[4:])
    del sys.argv[4:]
    call_with_large_stack(run_fork_server, int(sys.argv[1]), int(sys.argv[2]), sys.argv[3])
    os._exit(0)
