"""Starting a cell process. It starts before the controller imports anything else, so this imports little."""

import os
import sys

# Names the cell process's ends of its three pipes.
DESCRIPTORS_VARIABLE = "_RECELL_CONTROLLER_DESCRIPTORS"


class CellProcess:
    """A new interpreter with this command's arguments, directory, standard streams and process group.

    It reads one request from `request_writer`, and writes events to `event_reader`. After its last event, it
    waits for the end of the request pipe. It is killed when `lifeline_writer` is closed, by the kernel at
    the latest.
    """

    def __init__(self) -> None:
        _open_standard_descriptors()
        request_reader, self.request_writer = os.pipe()
        self.event_reader, self.event_writer = os.pipe()
        lifeline_reader, self.lifeline_writer = os.pipe()
        descriptors = (request_reader, os.dup(self.event_writer), lifeline_reader)
        for descriptor in descriptors:
            os.set_inheritable(descriptor, True)
        # Restored and executed cells must iterate over a set of strings in the same order.
        environment = os.environ | {
            DESCRIPTORS_VARIABLE: " ".join(map(str, descriptors)),
            "PYTHONHASHSEED": "0",
        }
        self.process_id = os.posix_spawn(sys.executable, [sys.executable, *sys.orig_argv[1:]], environment)
        for descriptor in descriptors:
            os.close(descriptor)

    def wait_for_exit(self) -> tuple[int, int]:
        """Return the exit status, or minus the fatal signal, and the peak resident size in bytes."""
        _, status, usage = os.wait4(self.process_id, 0)
        return os.waitstatus_to_exitcode(status), usage.ru_maxrss * (1 if sys.platform == "darwin" else 1024)


def exit_with_controller(lifeline_reader: int) -> None:
    """In a cell process, have the kernel kill it when the last writer of the pipe is closed.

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
    fcntl.fcntl(lifeline_reader, fcntl.F_SETOWN, os.getpid())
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
