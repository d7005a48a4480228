"""Observing and stopping the preload servers of this session, or of the Jupyter server `jupyter_id`."""

import contextlib
import glob
import marshal
import multiprocessing
import os
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor

import psutil

from recell.notebook.controller import servers
from recell.notebook.controller.server_delay import end_delay
from tests.support.cluster import wait_until


def list_ready_servers(jupyter_id: int = 0) -> dict[bytes, int]:
    """Return the process id of each server that listens, by address. The others start their imports."""
    process_ids = {}
    for address in servers.list_addresses(jupyter_id):
        end_delay(address)
        if connection := servers.connect_to_server(address):
            with contextlib.closing(connection):
                process_ids[address] = servers.get_peer(connection)[0]
    return process_ids


def find_cell_processes(controller_id: int) -> list[psutil.Process]:
    """Return the children of a controller, and the forks of servers that share a pipe with it."""
    with contextlib.suppress(psutil.NoSuchProcess):
        processes, pipes = psutil.Process(controller_id).children(), _list_pipes(controller_id)
        pipes -= _list_pipes(os.getpid())
        for process in psutil.process_iter(["cmdline"]):
            if (process.info["cmdline"] or [])[-1:] == ["preload-server"] and pipes & _list_pipes(
                process.pid
            ):
                processes.append(process)
        return processes
    return []


def _list_pipes(process_id: int) -> set[str]:
    targets = set()
    for path in glob.glob(f"/proc/{process_id}/fd/*"):
        with contextlib.suppress(OSError):
            targets.add(os.readlink(path))
    return {target for target in targets if target.startswith("pipe:")}


def wait_for_servers(jupyter_id: int = 0) -> None:
    """Wait until each server that is starting listens or has exited."""
    wait_until(lambda: servers.list_addresses(jupyter_id) <= list_ready_servers(jupyter_id).keys())


def stop_servers(jupyter_id: int = 0) -> None:
    wait_for_servers(jupyter_id)
    for address in servers.list_addresses(jupyter_id):
        with contextlib.suppress(OSError):
            if connection := servers.connect_to_server(address):
                with contextlib.closing(connection):
                    connection.send(marshal.dumps(("replace", None)))


@contextlib.contextmanager
def start_private_session() -> Iterator[ProcessPoolExecutor]:
    """Yield an executor whose commands share no server with other tests.

    A test that asserts a fork needs it: in the shared session, other tests' servers displace its own.
    """
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn"), initializer=os.setsid) as executor:
        yield executor  # The servers exit with the session's leader.
