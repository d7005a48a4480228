"""A proxy ends every reservation that its primary may still hold."""

import asyncio
from collections import Counter
from types import SimpleNamespace

from recell.execution import protocol
from recell.execution.proxy import Proxy
from recell.formats.entry import Entry
from tests.support.simulation.loop import simulated
from tests.support.simulation.scenarios import KEY

ENTRY = Entry(b"", b"result")


class FakePrimary:
    """It is the proxy's store client and its only connection. A commit waits for `may_answer`."""

    def __init__(self):
        self.connections, self.routes = self, SimpleNamespace(addresses={"store-0": "address"})
        self.has_commit, self.may_answer, self.ended_ids = asyncio.Event(), asyncio.Event(), []

    async def get_connection(self, address):
        return self

    async def put_blobs(self, blobs, gc_epoch):
        assert not blobs

    async def route_items(self, keys, items, send_batch):
        return await send_batch("address", items)

    async def call(self, method, request):
        if method is protocol.RESERVE:
            return protocol.ReserveResponse([[]], [])
        self.has_commit.set()
        await self.may_answer.wait()
        return [[ENTRY]]

    def notify(self, method, task_ids):
        self.ended_ids += task_ids


@simulated
async def test_reservation_that_follows_a_commit_is_ended():
    primary = FakePrimary()
    proxy = Proxy(SimpleNamespace(client=primary, is_primary=lambda _: False), lambda _: False, Counter())
    await proxy.reserve_tasks([KEY], 0)
    completion = protocol.Completion(b"", 0, results=[protocol.TaskResult(KEY, ENTRY)])
    commit = asyncio.create_task(proxy.commit_completion(completion, is_urgent=True))
    await primary.has_commit.wait()
    await proxy.reserve_tasks([KEY], 0)
    primary.may_answer.set()
    assert await commit == [[ENTRY]]
    proxy.end_reservations()
    assert primary.ended_ids == [KEY]
