"""A server's memory for large messages is bounded, whatever the number of its clients."""

import asyncio
import contextlib

import pytest

from recell.rpc import account, frames
from recell.rpc.budget import ByteBudget, MemoryBudget
from recell.rpc.method import Method
from recell.rpc.pool import ConnectionPool
from tests.support.rpc import get_credential, run_async, start_server
from tests.support.simulation.loop import wait_until

UPLOAD = Method("upload", bytes, int)
DOWNLOAD = Method("download", int, bytes)
FORWARD = Method("forward", bytes, bytes)
ECHO = Method("echo", bytes, bytes)

MESSAGE_SIZE = 1 << 20
# Three messages fit into each half.
CAPACITY = 7 * MESSAGE_SIZE
# More than the kernel buffers for a socket.
LARGE_RESPONSE_SIZE = 16 << 20


class Service:
    """Uploads wait until `may_finish` is set."""

    def __init__(self, server, address, budget, stack):
        self.budget, self.may_finish, self.started_sizes = budget, asyncio.Event(), []
        self._address, self._stack = address, stack
        server.register(UPLOAD, self._upload)
        server.register(DOWNLOAD, self._download)
        server.register(FORWARD, lambda data, peer: peer.call(ECHO, data), is_forwarded=True)
        server.register(ECHO, lambda data, peer: data)

    async def connect(self, role="user"):
        pool = self._stack.enter_context(contextlib.closing(ConnectionPool(get_credential("alice", role))))
        pool.register(ECHO, lambda data, peer: data)
        return await pool.get(self._address)

    async def start_uploads(self, count, size=MESSAGE_SIZE, role="user"):
        return [
            asyncio.create_task((await self.connect(role)).call(UPLOAD, bytes(size))) for _ in range(count)
        ]

    async def _upload(self, data, peer):
        self.started_sizes.append(len(data))
        await self.may_finish.wait()
        return len(data)

    async def _download(self, size, peer):
        async with peer.reserve_response(size):
            self.started_sizes.append(size)
            return bytes(size)


@contextlib.asynccontextmanager
async def start_service():
    budget = MemoryBudget(CAPACITY)
    async with start_server(budget) as (server, address, _):
        with contextlib.ExitStack() as stack:
            yield Service(server, address, budget, stack)
        await wait_until(lambda: not budget.requests.used_bytes and not budget.responses.used_bytes)


@run_async
async def test_uploads_beyond_the_budget_wait_while_small_requests_and_store_nodes_pass():
    async with start_service() as service:
        uploads = await service.start_uploads(20)
        await wait_until(
            lambda: (service.budget.requests.waiting_count, len(service.started_sizes)) == (17, 3)
        )
        assert await (await service.connect()).call(ECHO, bytes(100_000)) == bytes(100_000)
        uploads += await service.start_uploads(5, role="store")
        await wait_until(lambda: len(service.started_sizes) == 8)
        service.may_finish.set()
        assert await asyncio.gather(*uploads) == [MESSAGE_SIZE] * 25


@run_async
async def test_request_above_the_whole_budget_is_served():
    async with start_service() as service:
        service.may_finish.set()
        assert await asyncio.gather(*await service.start_uploads(2, 2 * CAPACITY)) == [2 * CAPACITY] * 2


@run_async
async def test_slow_sender_of_a_huge_request_blocks_no_upload(monkeypatch):
    monkeypatch.setattr(account, "MAX_COUNTED_BYTES", 2 * MESSAGE_SIZE)
    async with start_service() as service:
        service.may_finish.set()
        sender = await service.connect()
        sender.transport.write(frames.encode_header(frames.REQUEST, 1, UPLOAD.encoded_name, CAPACITY))
        await wait_until(lambda: service.budget.requests.used_bytes)
        assert await asyncio.gather(*await service.start_uploads(1)) == [MESSAGE_SIZE]
        assert not sender.is_closed


@run_async
async def test_forwarded_requests_do_not_block_their_answers():
    async with start_service() as service:
        clients, data = [await service.connect() for _ in range(10)], bytes(MESSAGE_SIZE)
        assert await asyncio.gather(*(client.call(FORWARD, data, 30) for client in clients)) == [data] * 10


@pytest.mark.parametrize("is_closed", [False, True])
@run_async
async def test_client_that_stops_within_a_request_releases_its_bytes(monkeypatch, is_closed):
    monkeypatch.setattr(account, "STALL_TIMEOUT", 1e6 if is_closed else 0.2)
    async with start_service() as service:
        service.may_finish.set()
        stalled = await service.connect()
        stalled.transport.write(frames.encode_header(frames.REQUEST, 1, UPLOAD.encoded_name, CAPACITY))
        await wait_until(lambda: service.budget.requests.used_bytes)
        if is_closed:
            stalled.close()
        assert await asyncio.gather(*await service.start_uploads(1)) == [MESSAGE_SIZE]
        await wait_until(lambda: stalled.is_closed)


@run_async
async def test_responses_wait_until_earlier_ones_are_sent():
    async with start_service() as service:
        clients = [await service.connect() for _ in range(4)]
        for client in clients:
            client.transport.pause_reading()
        downloads = [asyncio.create_task(client.call(DOWNLOAD, LARGE_RESPONSE_SIZE)) for client in clients]
        await wait_until(lambda: service.budget.responses.waiting_count == 3)
        assert await (await service.connect()).call(DOWNLOAD, 1000) == bytes(1000)
        assert service.started_sizes == [LARGE_RESPONSE_SIZE, 1000]
        for client in clients:
            client.transport.resume_reading()
        assert list(map(len, await asyncio.gather(*downloads))) == [LARGE_RESPONSE_SIZE] * 4


@run_async
async def test_client_that_stops_reading_is_reset_when_others_wait(monkeypatch):
    async with start_service() as service:
        stalled, other = await service.connect(), await service.connect()
        stalled.transport.pause_reading()
        download = asyncio.create_task(stalled.call(DOWNLOAD, LARGE_RESPONSE_SIZE))
        await wait_until(lambda: service.started_sizes)
        monkeypatch.setattr(account, "STALL_TIMEOUT", 0.2)
        assert len(await other.call(DOWNLOAD, MESSAGE_SIZE, 20)) == MESSAGE_SIZE  # TCP gives up after 35 s.
        download.cancel()


def test_smaller_reservations_overtake_but_starve_no_larger_one():
    budget = ByteBudget(100)
    previous = budget.reserve_bytes(100, lambda: None)
    large = budget.reserve_bytes(100, lambda: None)
    overtaking_count = 0
    while overtaking_count < 100:
        small = budget.reserve_bytes(10, lambda: None)
        budget.release_bytes(previous)
        if not small.is_granted:
            break
        previous, overtaking_count = small, overtaking_count + 1
    assert large.is_granted and 5 < overtaking_count < 50
