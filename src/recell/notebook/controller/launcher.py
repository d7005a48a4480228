"""Starting a cell process. It starts before the controller imports anything else, so this imports little."""

import _socket
import marshal
import os
import sys

from recell.notebook.controller.servers import Servers, get_mode, get_notebook_key

# Names the cell process's ends of its three pipes.
DESCRIPTORS_VARIABLE = "_RECELL_CONTROLLER_DESCRIPTORS"

_SIGKILL = 9


class CellProcess:
    """An unused process with this command's arguments, directory, descriptors and process group.

    It is a fork of one of `servers`, or else a new interpreter. It may have the libraries of a notebook among
    `arguments`, which are not parsed yet. Its attributes are final after `wait_for_start`.
    With `notebook_key`, only that notebook's server is asked, and `process_id` is 0 if it makes no fork.

    It reads one request from `request_writer`, and writes events to `event_reader`. After its last event, it
    waits for the end of the request pipe. It is killed when `lifeline_writer` is closed, by the kernel at
    the latest.
    """

    def __init__(self, servers: Servers | None, arguments: list[str], notebook_key: str = "") -> None:
        _open_standard_descriptors()
        self.servers = servers
        self._connection: _socket.socket | None = None
        paths = filter(os.path.isfile, arguments if servers and get_mode() == "libraries" else ())
        self._notebook_paths = [*map(get_notebook_key, paths), notebook_key]
        self._may_spawn = not notebook_key
        self._start_process()

    def wait_for_start(self) -> None:
        while self._connection:
            if type(reply := self._receive_reply()) is int:
                self.process_id = reply
                self._connection.settimeout(None)
                return
            self._connection.close()
            self.close_pipes()
            self._start_process()

    def close_pipes(self) -> None:
        for descriptor in (self.request_writer, self.event_reader, self.event_writer, self.lifeline_writer):
            os.close(descriptor)

    def wait_for_exit(self) -> tuple[int, int]:
        """Return the exit status, or minus the fatal signal, and the peak resident size in bytes."""
        if self._connection is None:
            _, status, usage = os.wait4(self.process_id, 0)
            peak_size = usage.ru_maxrss
        elif type(reply := self._receive_reply()) is tuple:
            status, peak_size = reply
        else:  # Its monitor was killed, so it gets the same signal from the lifeline.
            status, peak_size = _SIGKILL, 0
        return os.waitstatus_to_exitcode(status), peak_size * (1 if sys.platform == "darwin" else 1024)

    def _start_process(self) -> None:
        """Try the remaining servers with new pipes, since a late fork must find its own closed."""
        request_reader, self.request_writer = os.pipe()
        self.event_reader, self.event_writer = os.pipe()
        lifeline_reader, self.lifeline_writer = os.pipe()
        descriptors = [request_reader, os.dup(self.event_writer), lifeline_reader]
        self._connection = None
        while self.servers and self._notebook_paths and not self._connection:
            self._connection = self.servers.request_fork(self._notebook_paths.pop(0), descriptors)
        if self._connection is None:
            self.process_id = _spawn_interpreter(descriptors) if self._may_spawn else 0
        for descriptor in descriptors:
            os.close(descriptor)

    def _receive_reply(self) -> object:
        """Return None if the connection has ended or timed out."""
        try:
            return marshal.loads(self._connection.recv(256) if self._connection else b"")
        except (OSError, EOFError):
            return None


def _spawn_interpreter(descriptors: list[int]) -> int:
    for descriptor in descriptors:
        os.set_inheritable(descriptor, True)
    # Restored and executed cells must iterate over a set of strings in the same order.
    environment = os.environ | {DESCRIPTORS_VARIABLE: " ".join(map(str, descriptors)), "PYTHONHASHSEED": "0"}
    return os.posix_spawn(sys.executable, [sys.executable, *sys.orig_argv[1:]], environment)


def exit_with_controller(lifeline_reader: int, includes_group: bool = False) -> None:
    """In a cell process, have the kernel kill it, or its group, when the last writer of the pipe is closed.

    A thread could not act while native code holds the GIL, and PR_SET_PDEATHSIG would need the controller as
    the parent. Only Linux lets the reader choose the signal.
    """
    import fcntl
    import select
    import signal

    os.set_inheritable(lifeline_reader, False)
    if sys.platform == "linux":
        fcntl.fcntl(lifeline_reader, fcntl.F_SETSIG, signal.SIGKILL)
    else:
        signal.signal(signal.SIGIO, lambda number, frame: os._exit(1))
    fcntl.fcntl(lifeline_reader, fcntl.F_SETOWN, -os.getpgrp() if includes_group else os.getpid())
    fcntl.fcntl(lifeline_reader, fcntl.F_SETFL, os.O_ASYNC)
    poller = select.poll()
    poller.register(lifeline_reader, select.POLLIN)
    if poller.poll(0):
        os._exit(1)


def _open_standard_descriptors() -> None:
    """Open the closed ones on the null device, so that no pipe becomes a standard stream."""
    while (descriptor := os.open(os.devnull, os.O_RDWR)) <= 2:
        os.set_inheritable(descriptor, True)
    os.close(descriptor)
