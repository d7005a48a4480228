"""Postponing the imports of a new preload server while all processors are busy (journal/client-cpu.md).

They take as much CPU time as the run that started the server, and nobody waits for them yet. A lower priority
is no alternative: forks would inherit it, and could not raise it. This module is on the path of every run,
so it imports little.
"""

import _socket
import os
import time

TYPE_CHECKING = False

if TYPE_CHECKING:
    from collections.abc import Callable

# In seconds.
MAX_DELAY = 60.0
POLL_INTERVAL = 0.5


def wait_for_idle_processor(server_address: bytes, is_needed: "Callable[[], bool]") -> None:
    """Return once the machine has an idle processor, after `end_delay`, or after MAX_DELAY.

    The wait also ends if the server `is_needed` no longer.
    """
    deadline, cpu_count = time.monotonic() + MAX_DELAY, os.cpu_count() or 1
    receiver = _socket.socket(_socket.AF_UNIX, _socket.SOCK_DGRAM)
    try:
        receiver.settimeout(POLL_INTERVAL)
        receiver.bind(_get_delay_address(server_address))
        while count_runnable_threads() > cpu_count and time.monotonic() < deadline and is_needed():
            try:
                receiver.recv(1)
                return
            except TimeoutError:
                continue
    except OSError:  # Without the address or /proc/loadavg, the server starts at once.
        return
    finally:
        receiver.close()


def end_delay(server_address: bytes) -> None:
    """Have the server at `server_address` start its imports now, if it is postponing them."""
    sender = _socket.socket(_socket.AF_UNIX, _socket.SOCK_DGRAM)
    try:
        sender.sendto(b"\0", _socket.MSG_DONTWAIT, _get_delay_address(server_address))
    except OSError:
        return
    finally:
        sender.close()


def count_runnable_threads() -> int:
    """Return the number of this machine's threads that are running or waiting for a processor."""
    with open("/proc/loadavg", "rb") as file:
        return int(file.read().split()[3].partition(b"/")[0])


def _get_delay_address(server_address: bytes) -> bytes:
    return b"\0delay-" + server_address[1:]
