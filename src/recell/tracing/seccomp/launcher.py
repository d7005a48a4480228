"""Starting the supervisor process."""

import os
import select
import socket
import subprocess
import sys
import tempfile

from recell.tracing.hooks.callers import get_library_prefixes
from recell.tracing.seccomp.update_journal import UpdateJournal

_MAIN = (
    "import gc, sys; sys.path += sys.argv[3:]; gc.disable(); "
    "from recell.tracing.seccomp.supervisor import run_supervisor; gc.freeze(); gc.enable(); "
    "run_supervisor(int(sys.argv[1]), sys.argv[2])"
)


class Supervisor:
    """A handle, valid across fork, of a process that answers the system calls of traced processes.

    It cannot be a thread, because C libraries open files while holding the GIL. It answers one call
    at a time, and exits when every handle is closed and every traced process has exited.
    """

    def __init__(
        self, process: "subprocess.Popen[bytes]", connection: socket.socket, staging_root: str
    ) -> None:
        self.process = process
        self.connection = connection
        self.staging_root = staging_root

    @classmethod
    def start(cls) -> "Supervisor":
        """Start a supervisor without waiting for it. The calling thread must not be traced."""
        connection, child_connection = socket.socketpair()
        staging_root = os.path.join(
            os.path.realpath(tempfile.gettempdir()), f"recell-staging-{os.urandom(8).hex()}"
        )
        package_parent = __file__.rsplit(os.sep, 4)[0]
        search_path = [os.path.abspath(path) for path in (package_parent, *get_library_prefixes(), *sys.path)]
        with child_connection:
            descriptor = child_connection.fileno()
            process = subprocess.Popen(
                [
                    sys.executable,
                    "-I",
                    "-S",
                    "-Xutf8",
                    "-c",
                    _MAIN,
                    str(descriptor),
                    staging_root,
                    *search_path,
                ],
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
                cwd="/",
                pass_fds=[descriptor],
                start_new_session=True,
            )
        return cls(process, connection, staging_root)

    @classmethod
    def start_if_supported(cls) -> "Supervisor | None":
        return cls.start() if sys.platform == "linux" else None

    def is_running(self) -> bool:
        """Return whether the supervisor is alive. It never writes to `connection`, so input means exit."""
        poller = select.poll()
        poller.register(self.connection, select.POLLIN)
        return not poller.poll(0)

    def has_modified_in_place(self, process_id: int) -> bool:
        """Return whether the task that `process_id` died in had appended to or updated a file."""
        return UpdateJournal(self.staging_root, process_id).has_changed_files()

    def close(self) -> None:
        self.connection.close()
