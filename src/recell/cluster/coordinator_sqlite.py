"""The coordinator of a single-machine cluster: one SQLite database, shared by its store nodes.

Transactions run in a child process. A node that held the database's write lock itself while it was paused
would block the other nodes' commits, including the one that fails it over. A child that is paused too is
killed by the node that it blocks.
"""

import asyncio
import contextlib
import pickle
import subprocess
import sys
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from recell.cluster import coordinator_sqlite_child
from recell.cluster.coordinator import Coordinator, Record, Snapshot
from recell.cluster.coordinator_sqlite_child import Request, Response
from recell.formats.errors import ClusterUnavailableError
from recell.storage.space_reserve import adjust_space_reserve

_CHILD_OPTIONS = ("-P", "-S")


class SqliteCoordinator(Coordinator):
    """Creates the database at `path` if it is absent. A child process that dies is replaced."""

    def __init__(self, path: str) -> None:
        self._path = Path(path).absolute()
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="coordinator")
        self._child: subprocess.Popen[bytes] | None = None
        with contextlib.suppress(OSError):  # SQLite reports a database that it cannot open.
            self._path.touch(0o600)
            self._path.chmod(0o600)  # SQLite gives this mode to the files that it creates beside it.
        try:
            self._send_request(({}, {}, ()), open_mode="rwc")
        except ClusterUnavailableError:
            self.close()
            raise

    def close(self) -> None:
        self._executor.shutdown()
        self._stop_child()

    async def _execute_transaction(
        self, conditions: Mapping[str, int], writes: Mapping[str, bytes | None], read_prefixes: Sequence[str]
    ) -> Snapshot | None:
        return await asyncio.get_running_loop().run_in_executor(
            self._executor, self._send_request, (conditions, writes, read_prefixes)
        )

    def _send_request(self, request: Request, open_mode: str = "rw") -> Snapshot | None:
        """With `open_mode` "rw", a new child does not replace a deleted database with an empty one."""
        if request[1] or self._child is None:
            adjust_space_reserve(self._path.parent)
        try:
            child = self._child = self._child or self._start_child(open_mode)
            assert child.stdin is not None and child.stdout is not None
            child.stdin.write(pickle.dumps(request))
            child.stdin.flush()
            response: Response | Exception = pickle.load(child.stdout)
        except (OSError, EOFError, pickle.UnpicklingError) as error:
            self._stop_child()
            raise ClusterUnavailableError(f"coordinator process for {self._path} failed: {error}") from None
        if isinstance(response, Exception):
            if getattr(response, "sqlite_errorname", "").startswith("SQLITE_BUSY"):
                self._kill_paused_children()
            raise ClusterUnavailableError(f"coordinator database {self._path}: {response}")
        if response is None:
            return None
        revision, rows = response
        return Snapshot(revision, {row[0].decode(): Record(*row[1:]) for row in rows})

    def _kill_paused_children(self) -> None:
        """SQLite rolls back their transactions, and their parents start new children."""
        import psutil

        uris = {self._get_uri("rw"), self._get_uri("rwc")}
        for process in psutil.process_iter():
            with contextlib.suppress(psutil.Error):
                if process.status() == psutil.STATUS_STOPPED:
                    arguments = process.cmdline()
                    if tuple(arguments[1:3]) == _CHILD_OPTIONS and arguments[-1] in uris:
                        process.kill()

    def _get_uri(self, open_mode: str) -> str:
        return f"{self._path.as_uri()}?mode={open_mode}"

    def _start_child(self, open_mode: str) -> "subprocess.Popen[bytes]":
        return subprocess.Popen(
            [sys.executable, *_CHILD_OPTIONS, coordinator_sqlite_child.__file__, self._get_uri(open_mode)],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            start_new_session=True,  # Job control signals the node's whole process group.
        )

    def _stop_child(self) -> None:
        child, self._child = self._child, None
        if child is not None:
            with contextlib.suppress(BrokenPipeError), child:
                child.communicate(pickle.dumps(None))
