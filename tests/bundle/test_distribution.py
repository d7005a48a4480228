"""Which node or client runs each request of a transfer."""

import asyncio
import collections
from types import SimpleNamespace

from recell.bundle import distribution
from recell.bundle.errors import BundleAccessError
from recell.rpc.errors import ConnectionLostError, RpcTimeoutError

REQUEST_COUNT = 200


def count_by_runner(monkeypatch, errors):
    """Return how many requests each party ran. The node at each address first raises its `errors`."""
    monkeypatch.setattr(distribution, "RETRY_DELAY", 0)

    async def call_node(address, method, request, timeout):
        await asyncio.sleep(0)
        if errors[address]:
            raise errors[address].pop()
        return address

    async def run_locally(request):
        return "client"

    store = SimpleNamespace(
        connections=SimpleNamespace(call=call_node), routes=SimpleNamespace(addresses=dict(enumerate(errors)))
    )
    requests = [((address,), None) for address in errors] * (REQUEST_COUNT // len(errors))
    runners = {}
    asyncio.run(distribution.distribute_requests(store, None, requests, run_locally, runners.__setitem__))
    assert len(runners) == REQUEST_COUNT
    return collections.Counter(runners.values())


def test_nodes_continue_after_every_request_of_a_paused_client_timed_out(monkeypatch):
    errors = {address: [RpcTimeoutError()] * distribution.PACKS_PER_NODE for address in "ab"}
    assert count_by_runner(monkeypatch, errors).keys() == {"a", "b"}


def test_other_nodes_take_over_from_a_dead_one(monkeypatch):
    assert count_by_runner(monkeypatch, {"a": [ConnectionLostError()] * 10_000, "b": []}).keys() == {"b"}


def test_client_takes_over_if_no_node_can(monkeypatch):
    errors = {"a": [ConnectionLostError()] * 10_000, "b": [BundleAccessError()] * 10_000}
    assert count_by_runner(monkeypatch, errors).keys() == {"client"}
