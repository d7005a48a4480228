"""Hosts many workers in one process, so that one machine can run a thousand.

Everything that talks to the store nodes is real, and so are the disk caches. Only the task processes are
replaced: tasks run on the event loop, and their slot then stays occupied for a simulated duration.
"""

import asyncio
import os
import random
import sys
import time
from types import SimpleNamespace
from unittest.mock import patch

import uvloop

from recell.cluster.config import ClusterConfig, load_config
from recell.cluster.store_client import StoreClient
from recell.execution.child.batch_inputs import BatchInputs
from recell.execution.child.channel import TaskRecord
from recell.execution.child.content_files import read_frames
from recell.execution.worker import service
from recell.fingerprint.private_frames import join_function_frames
from recell.fingerprint.snapshot import load_function
from recell.fingerprint.values import serialize
from recell.formats.blob import encode_blob
from recell.formats.merkle import build_tree
from recell.server.process_resources import raise_descriptor_limit

# Seconds, as measured on 400 real workers (journal/time-breakdown.md).
SETUP_DURATION = 0.015
TASK_DURATION = 0.001
# The mean for `tasks.create_season`, which stands for reading a file. Hosts differ in speed by up to 2 times.
READ_DURATION = 0.2 * random.uniform(2 / 3, 4 / 3)

_FILE_READER = SimpleNamespace(
    load_frames=lambda _, local: (
        read_frames(local.path, local.signature, local.chunked_frame_count) if local.path else local.frames
    )
)


class InlineProcess:
    """Replaces a TaskProcess. `tasks.occupy_slot` occupies it for as long as its argument says."""

    has_died, spool_offset, parent_attempt_id = False, 0, b""

    def __init__(self):
        self.fork_client = SimpleNamespace(use_count=0, process=SimpleNamespace(pid=os.getpid()))
        self.group = self._function = self._group_id = None
        self.idle = asyncio.ensure_future(asyncio.sleep(0))
        self._records = []
        self._start_time = self._task_time = 0.0

    @property
    def setup_duration(self):
        """Includes the time for which the host ran other workers, which is no part of the tasks' cost."""
        return time.monotonic() - self._start_time - self._task_time

    def start_batch(self, group_id, batch, listener):
        self._start_time, self._task_time, delay = time.monotonic(), 0.0, 0.0
        if group_id != self._group_id:
            self._group_id, self._function, delay = group_id, None, SETUP_DURATION
        self._unstarted = list(batch.argument_lists)
        self.idle = asyncio.create_task(self._run_tasks(BatchInputs(self.group, batch, _FILE_READER), delay))

    def has_lacked_resources(self):
        return False

    def get_process_id(self):
        return os.getpid()

    def revoke_unstarted(self):
        unstarted, self._unstarted = self._unstarted, []
        return len(unstarted)

    def read_records(self):
        records, self._records = self._records, []
        return records

    def kill(self, is_blocked=False):
        self.idle.cancel()

    async def _run_tasks(self, inputs, delay):
        self._function = self._function or load_function(
            join_function_frames(self.group.private_function_part, inputs.get_frames(self.group.function))
        )
        while self._unstarted:
            values, keywords = inputs.load_arguments(self._unstarted.pop(0))
            tree = build_tree(serialize(self._function.prepare_call()(*values, **keywords)))
            duration = values[0] if isinstance(values[0], float) else 0.0
            if isinstance(values[0], int):
                duration = READ_DURATION * random.uniform(0.5, 1.5)
            if duration:
                await asyncio.sleep(duration)
            delay += TASK_DURATION
            self._task_time += TASK_DURATION + duration
            self._records.append(TaskRecord(tree.content, list(map(encode_blob, tree.nodes)), 0.0, 0, None))
        await asyncio.sleep(delay)


class InlinePool:
    """Replaces the ProcessPool of a worker with one slot."""

    def __init__(self, *_):
        self._idle_processes = []

    def __getattr__(self, name):
        """Every other method has no effect, and lists nothing."""
        return lambda *_: []

    def acquire_process(self, group_id, group, devices):
        process = self._idle_processes.pop() if self._idle_processes else InlineProcess()
        process.group = group
        return process

    def release_process(self, process):
        if process.idle.done() and not process.idle.cancelled():
            self._idle_processes.append(process)


async def run_worker(config: ClusterConfig, node_id: str) -> None:
    client = StoreClient(config)
    client.start_watching()
    await service.Worker(client, service.WorkerOptions(node_id, "", cache_size=2**32)).run()


async def run_workers(config: ClusterConfig, node_ids: list[str]) -> None:
    await asyncio.gather(*(run_worker(config, node_id) for node_id in node_ids))


if __name__ == "__main__":
    raise_descriptor_limit()
    # Without a binding, connections are encrypted as they are between machines.
    with (
        patch.object(service, "ProcessPool", InlinePool),
        patch("recell.rpc.connection.compute_binding", lambda *_: None),
    ):
        uvloop.run(run_workers(load_config(sys.argv[1]), sys.argv[2:]))
