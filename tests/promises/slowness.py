"""Slow disks, CPUs and links for real store nodes. A generated `sitecustomize` calls `patch_store_node`."""

import asyncio
import collections
import contextlib
import os
import signal
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path

# In the cluster directory, which is the working directory of its nodes. It holds the delay in seconds.
DELAY_MARKER = "{node_id}.slow-{resource}"
# A node with a slow CPU runs for this fraction of the time.
CPU_SHARE = 0.1
_POLL_INTERVAL = 0.1


@contextlib.contextmanager
def slow_down_node(cluster, node_id: str, resource: str, delay: float) -> Iterator[None]:
    """Delay each durable write ("disk") or sent message ("link"), or stop the process repeatedly ("cpu").

    With "loop", the event loop computes for `delay` seconds in one step, once.
    """
    marker = cluster.path / DELAY_MARKER.format(node_id=node_id, resource=resource)
    is_finished, pid = threading.Event(), cluster.get_pid(node_id)

    def throttle_process() -> None:
        while resource == "cpu" and not is_finished.wait(delay * CPU_SHARE / (1 - CPU_SHARE)):
            os.kill(pid, signal.SIGSTOP)
            is_finished.wait(delay)
            os.kill(pid, signal.SIGCONT)

    thread = threading.Thread(target=throttle_process)
    thread.start()
    marker.write_text(str(delay))
    try:
        yield
    finally:
        marker.unlink()
        is_finished.set()
        thread.join()


def patch_store_node() -> None:
    node_files = [Path(argument) for argument in sys.orig_argv if "/nodes/store-" in argument]
    if not node_files:
        return
    delays = {"disk": 0.0, "link": 0.0, "loop": 0.0}

    def poll_markers() -> None:
        while True:
            for resource in delays:
                marker = Path(DELAY_MARKER.format(node_id=node_files[0].stem, resource=resource))
                try:
                    delays[resource] = float(marker.read_text())
                except (OSError, ValueError):
                    delays[resource] = 0.0
            time.sleep(_POLL_INTERVAL)

    threading.Thread(target=poll_markers, daemon=True).start()
    _delay_writes(delays)
    _delay_messages(delays)
    _occupy_loop(delays)


def _occupy_loop(delays: dict[str, float]) -> None:
    from recell.execution.queue.task_queue import TaskQueue

    advance_time, previous_delay = TaskQueue.advance_time, 0.0

    def advance_slowly(*arguments):
        nonlocal previous_delay
        end_time = time.monotonic() + (0.0 if previous_delay else delays["loop"])
        previous_delay = delays["loop"]
        while time.monotonic() < end_time:
            pass
        advance_time(*arguments)

    TaskQueue.advance_time = advance_slowly


def _delay_writes(delays: dict[str, float]) -> None:
    from recell.storage.files import PackDirectory

    write = PackDirectory.write

    def write_slowly(*arguments):
        if delays["disk"]:
            time.sleep(delays["disk"])
        write(*arguments)

    PackDirectory.write = write_slowly


def _delay_messages(delays: dict[str, float]) -> None:
    from recell.rpc.connection import Connection

    send_frame, delayed_frames = Connection.send_frame, collections.deque()

    def send_slowly(*arguments):
        if delays["link"] or delayed_frames:
            delayed_frames.append(arguments)
            asyncio.get_running_loop().call_later(
                delays["link"], lambda: send_frame(*delayed_frames.popleft())
            )
        else:
            send_frame(*arguments)

    Connection.send_frame = send_slowly
