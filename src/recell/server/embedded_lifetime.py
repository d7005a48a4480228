"""Stops the embedded cluster when no client has been connected for a while."""

import asyncio
import contextlib
import os
import time
from pathlib import Path

from recell.cluster.concurrency import run_concurrently
from recell.cluster.deployment.directory import ClusterDirectory
from recell.cluster.deployment.locks import try_lock_until_exit
from recell.cluster.deployment.processes import get_node_pid
from recell.cluster.embedded import STORE_ID
from recell.rpc.server import Server
from recell.server.node import Node
from recell.storage import lock_files

_CHECK_INTERVAL = 0.5
_REFRESH_INTERVAL = 3600.0


class EmbeddedLifetime:
    """The store node stops when it is idle, and a worker stops when the store node is gone.

    A client touches the directory's lock file, under the lock, before it connects. A node decides to stop
    under that lock and holds it until it exits, so a client never picks a node that is about to stop.
    """

    def __init__(self, directory: ClusterDirectory, node_id: str, idle_timeout: float, process: Node) -> None:
        self._directory = directory
        self._node_id = node_id
        self._idle_timeout = idle_timeout
        self._process = process
        self._last_active_time = time.monotonic()
        self._lock_mtime = 0

    def register(self, server: Server) -> None:
        self._server = server

    async def run(self) -> None:
        await run_concurrently([self._stop_when_idle(), self._refresh_scratch_files()])

    async def _refresh_scratch_files(self) -> None:
        """A cleanup of /var/tmp deletes single files by age, also the old packs of a store in daily use."""
        path = self._directory.path.resolve()
        while self._node_id == STORE_ID and path.is_relative_to(lock_files.LOCAL_SCRATCH_DIRECTORY.resolve()):
            await asyncio.to_thread(refresh_file_times, path, self._directory.lock_file.name)
            await asyncio.sleep(_REFRESH_INTERVAL)

    async def _stop_when_idle(self) -> None:
        with contextlib.suppress(FileNotFoundError):  # Deleting the directory stops the cluster too.
            while not (self._is_idle() and try_lock_until_exit(self._directory.lock_file, self._is_idle)):
                await asyncio.sleep(_CHECK_INTERVAL)
            if self._node_id == STORE_ID:
                self._process.start_drain()  # This writes the coordinator's backup.
                return
        self._process.stop()

    def _is_idle(self) -> bool:
        lock_mtime = self._directory.lock_file.stat().st_mtime_ns
        if self._node_id != STORE_ID:
            return get_node_pid(self._directory, STORE_ID) is None
        if lock_mtime != self._lock_mtime or any(
            peer.identity.role in ("admin", "user") for peer in self._server.peers
        ):
            self._lock_mtime, self._last_active_time = lock_mtime, time.monotonic()
        return time.monotonic() - self._last_active_time > self._idle_timeout


def refresh_file_times(directory: Path, lock_name: str) -> None:
    """Set the times of the files below `directory` to the present. That of the lock file means a client."""
    for parent, directory_names, file_names in os.walk(directory):
        for name in {*directory_names, *file_names} - {lock_name}:
            with contextlib.suppress(FileNotFoundError):
                os.utime(os.path.join(parent, name), follow_symlinks=False)
