"""A new preload server leaves a busy machine's processors to the runs that users wait for."""

import os
import socket
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from recell.notebook.controller import server_delay, servers
from tests.support.cluster import wait_until

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="Only Linux has preload servers")


@pytest.mark.parametrize("cause", ["idle_processor", "second_run", "timeout", "owner_exit"])
def test_imports_are_postponed_while_all_processors_are_busy(monkeypatch, tmp_path, cause):
    counts, exit_statuses, is_owner_running = [], [], True
    monkeypatch.setattr(servers, "is_owner_running", lambda jupyter_id: is_owner_running)
    monkeypatch.setattr(os, "_exit", exit_statuses.append)
    runnable_count = os.cpu_count() + 1
    monkeypatch.setattr(server_delay, "count_runnable_threads", lambda: counts.append(0) or runnable_count)
    monkeypatch.setattr(server_delay, "POLL_INTERVAL", 0.01)
    monkeypatch.setattr(server_delay, "MAX_DELAY", 0.0 if cause == "timeout" else 120.0)
    starter = servers.Servers(os.fsencode(tmp_path), 0)
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as listener, ThreadPoolExecutor() as pool:
        listener.bind(starter._get_address(""))
        delay = pool.submit(servers.postpone_imports, f"{listener.fileno()}\n0\n\n")
        if cause != "timeout":
            wait_until(lambda: len(counts) >= 3)
            assert not delay.done()
        if cause == "idle_processor":
            runnable_count -= 1
        elif cause == "owner_exit":
            is_owner_running = False
        elif cause == "second_run":
            with pytest.raises(OSError, match="in use"):
                starter.start_server()
        delay.result(60)
    assert exit_statuses == ([0] if cause == "owner_exit" else [])


def test_calling_thread_is_runnable():
    if open("/proc/loadavg").read().split()[3] == "0/0":  # noqa: SIM115
        pytest.skip("This kernel does not count threads")
    assert server_delay.count_runnable_threads() >= 1
