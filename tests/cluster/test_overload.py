"""A store node whose request budget is exhausted delays workers, but does not declare them dead."""

import asyncio
import contextlib
import os
import subprocess
import sys

from recell.execution.protocol import CLAIM_TIMEOUT
from recell.rpc import frames
from recell.rpc.account import MAX_COUNTED_BYTES
from recell.rpc.budget import MemoryBudget
from recell.rpc.pool import ConnectionPool
from tests.support.cluster import wait_until

# The tasks report their 40 KB results in the completions, which therefore wait for the budget.
SCRIPT = """
import os, recell
from recell.execution import queue_client

queue_client.needs_proxy = lambda *_: True
create_result = recell.task(lambda index: os.urandom(40_000))
print(len(create_result.map(range(20)).result()), flush=True)
input()
print(len(create_result.map(range(200)).result()))
"""
PATCH = "from recell.execution.queue import task_queue\ntask_queue.MIN_PROXIED_WORKER_COUNT = 0\n"


def test_worker_keeps_its_claims_while_its_completion_waits(create_cluster, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(PATCH)
    with monkeypatch.context() as patch:
        patch.setenv("PYTHONPATH", str(tmp_path))
        cluster = create_cluster(stores=1, workers=1)

    def get_metrics():
        return cluster.get_statuses()["store-0"]["metrics"]

    async def stall_uploads(script):
        with contextlib.ExitStack() as stack:
            for _ in range(MemoryBudget().requests.capacity // MAX_COUNTED_BYTES):
                pool = stack.enter_context(contextlib.closing(ConnectionPool(cluster.config.credential)))
                connection = await pool.get(cluster.config.store_addresses[0])
                connection.transport.write(frames.encode_header(frames.REQUEST, 1, b"x", MAX_COUNTED_BYTES))
            print(file=script.stdin, flush=True)
            wait_until(lambda: get_metrics()["rpc_waiting_messages"], background=script)
            await asyncio.sleep(CLAIM_TIMEOUT + 1)

    environment = {**os.environ, "RECELL_CLUSTER": str(cluster.cluster_file)}
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "cwd": tmp_path}
    with subprocess.Popen([sys.executable, "-c", SCRIPT], env=environment, **options) as script:
        try:
            assert script.stdout.readline() == "20\n"
            asyncio.run(stall_uploads(script))
            assert script.communicate(timeout=60)[0] == "200\n"
        finally:
            script.kill()
    assert get_metrics().get("queue_lost_claims_total", 0) == 0
