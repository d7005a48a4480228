"""How a store node merges file requests, places them on workers and replaces the late ones."""

import asyncio
import itertools
import time
import types
from collections import Counter

import pytest

from recell.execution.files import router
from recell.execution.files.client import ClusterFileWorkers
from recell.execution.files.messages import ROUTE_FILE_REQUEST, FileRequest
from recell.execution.files.placement import order_workers
from recell.rpc.input_queue import InputQueue
from tests.support.simulation.loop import get_time, run_simulation

CLIENT = types.SimpleNamespace(identity=types.SimpleNamespace(user="user"))


class FakeWorker:
    """Echoes each request. Unless `is_serving` and `is_running` are set, it holds requests and pings."""

    def __init__(self, node_id):
        self.info = types.SimpleNamespace(node_id=node_id, owner=None, host="host")
        self.condition, self.peer = types.SimpleNamespace(is_quarantined=False), self
        self.is_serving, self.is_running, self.request_count = asyncio.Event(), asyncio.Event(), 0
        self.is_serving.set()
        self.is_running.set()

    async def call(self, method, body, timeout):
        self.request_count += bool(body)
        await self.is_running.wait()
        if body:
            await self.is_serving.wait()
        return body


def create_handlers(workers, worker_input=None):
    handlers = {}
    server = types.SimpleNamespace(register=lambda method, handler, **_: handlers.update({method: handler}))
    router.FileRequestRouter(workers, Counter(), worker_input).register(server)
    return handlers


def create_check_sender(workers):
    handlers = create_handlers(workers)
    client = types.SimpleNamespace(
        route_items=lambda keys, items, call_store: call_store("address", items),
        connections=types.SimpleNamespace(
            call=lambda address, method, argument, timeout: handlers[method](argument, CLIENT)
        ),
    )
    sender = ClusterFileWorkers(types.SimpleNamespace(run=lambda coroutine: coroutine, client=client))
    return lambda bodies: sender.send_checks(bodies, asyncio.get_running_loop().time())


def test_requests_share_only_a_check_that_began_after_their_run():
    async def send_requests():
        calls, worker = asyncio.Queue(), FakeWorker("worker")

        async def call_worker(method, body, timeout):
            calls.put_nowait(response := asyncio.Future()) if body else (response := asyncio.sleep(0))
            return await response

        worker.call = call_worker
        route_request = create_handlers([worker])[ROUTE_FILE_REQUEST]

        def start_request(max_age):
            return asyncio.create_task(route_request(FileRequest(b"paths", max_age, 600), CLIENT))

        requests = [start_request(0)]
        first_call = await calls.get()
        requests += [start_request(600), start_request(0), start_request(0)]
        await asyncio.sleep(0.01)
        first_call.set_result(b"first")
        (await calls.get()).set_result(b"second")
        return [response.body for response in await asyncio.gather(*requests)], calls.qsize()

    assert asyncio.run(send_requests()) == ([b"first", b"first", b"second", b"second"], 0)


@pytest.mark.parametrize("event_name", ["is_serving", "is_running"])
def test_worker_that_has_stalled_is_asked_last(event_name):
    async def send_requests():
        workers = list(map(FakeWorker, "abc"))
        route_request, request = create_handlers(workers)[ROUTE_FILE_REQUEST], FileRequest(b"paths", 0, 0.1)
        await route_request(request, CLIENT)
        (first_worker,) = (worker for worker in workers if worker.request_count)
        getattr(first_worker, event_name).clear()
        assert [(await route_request(request, CLIENT)).body for _ in range(3)] == [b"paths"] * 3
        return sorted(worker.request_count for worker in workers)

    assert asyncio.run(send_requests()) == [0, 2, 3]


def test_answer_in_the_backlog_of_the_node_is_not_late(monkeypatch):
    async def send_request():
        async def call_worker(method, body, timeout):
            bodies.append(body)
            worker_input.add_step((answered := asyncio.Event()).set)
            await answered.wait()
            return body

        workers, worker_input, bodies = list(map(FakeWorker, "abc")), InputQueue(), []
        for worker in workers:
            worker.call = call_worker
        worker_input._schedule_slice = lambda: None
        route_request = create_handlers(workers, worker_input)[ROUTE_FILE_REQUEST]
        response = asyncio.create_task(route_request(FileRequest(b"paths", 0, 0.1), CLIENT))
        await asyncio.sleep(2 * router.PING_TIMEOUT)
        del worker_input._schedule_slice
        worker_input._schedule_slice()
        return await response, bodies

    monkeypatch.setattr(router, "time", types.SimpleNamespace(monotonic=get_time))
    response, bodies = run_simulation(send_request())
    assert (response.body, bodies) == (b"paths", [b"paths"])


def test_late_shard_goes_to_a_second_worker_and_stays_there(monkeypatch):
    async def send_checks():
        workers, bodies = list(map(FakeWorker, "abc")), [b"a", b"b", b"c"]
        send_bodies = create_check_sender(workers)
        workers[0].is_serving.clear()  # It answers pings, so only the other shards show that it is late.
        async with asyncio.timeout(60):
            assert [await send_bodies(bodies) for _ in range(3)] == [bodies] * 3
        return workers[0].request_count, sum(worker.request_count for worker in workers)

    monkeypatch.setattr("recell.execution.files.client.EXPECTED_CHECK_DURATION", 600)
    assert asyncio.run(send_checks()) == (1, 3 * 3 + 1)


def test_late_shard_gets_two_substitutes_if_workers_are_spare(monkeypatch):
    async def send_checks():
        workers, bodies = [FakeWorker(f"worker-{index}") for index in range(20)], [b"a", b"b", b"c"]
        send_bodies = create_check_sender(workers)
        await send_bodies(bodies)
        next(worker for worker in workers if worker.request_count).is_serving.clear()
        async with asyncio.timeout(60):
            assert await send_bodies(bodies) == bodies
        return sum(worker.request_count for worker in workers)

    monkeypatch.setattr("recell.execution.files.client.EXPECTED_CHECK_DURATION", 600)
    assert asyncio.run(send_checks()) == 3 + 3 + 2


def test_workers_get_longer_for_a_check_of_many_shards(monkeypatch):
    async def send_checks():
        worker, bodies = FakeWorker("worker"), [b"a", b"b"]
        worker.is_serving.clear()
        asyncio.get_running_loop().call_later(0.2, worker.is_serving.set)
        assert await create_check_sender([worker])(bodies) == bodies

    monkeypatch.setattr("recell.execution.files.client.EXPECTED_CHECK_DURATION", 0.01)
    monkeypatch.setattr("recell.execution.files.client.EXPECTED_SHARD_COUNT", 0.0001)
    asyncio.run(send_checks())


def test_paused_worker_is_not_asked_until_it_answers_a_ping(monkeypatch):
    async def send_checks():
        worker = FakeWorker("worker")
        send_bodies = create_check_sender([worker])
        worker.is_running.clear()
        assert [await send_bodies([b"a"]) for _ in range(3)] == [[None]] * 3
        assert worker.request_count == 1
        worker.is_running.set()
        await asyncio.sleep(0.01)
        assert await send_bodies([b"a"]) == [b"a"]

    monkeypatch.setattr(router, "PING_TIMEOUT", 0.05)
    monkeypatch.setattr(time, "monotonic", get_time)
    run_simulation(send_checks())


def assign_shards(worker_indexes, shard_count):
    members = frozenset((f"worker-{index}", f"host-{index % 50}") for index in worker_indexes)
    return [order_workers(members, b"group", index, shard_count)[0] for index in range(shard_count)]


@pytest.mark.parametrize(("worker_count", "max_load"), [(3, 11), (8, 4), (32, 1), (400, 1)])
def test_shards_are_spread_over_workers_and_machines(worker_count, max_load):
    hosts = (int(node_id.removeprefix("worker-")) % 50 for node_id in assign_shards(range(worker_count), 32))
    assert max(Counter(hosts).values()) == max_load


def test_replacing_workers_moves_few_shards():
    assignments = [assign_shards(range(start, start + 400), 32) for start in range(101)]
    moves = sum(
        old != new for pair in itertools.pairwise(assignments) for old, new in zip(*pair, strict=True)
    )
    assert moves < 50  # A worker that leaves or joins has a shard with a probability of 32/400.
