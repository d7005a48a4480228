"""Building blocks of scripted interleavings."""

import asyncio

import pytest

from recell.cluster import store_messages
from recell.cluster.replication.records import decode_records
from recell.formats.entry import Entry, EntryKind, make_key
from recell.formats.errors import ClusterUnavailableError
from tests.support.simulation.cluster import SimulatedNode

KEY = make_key(EntryKind.TASK, bytes(32))
FIRST_ENTRY = Entry(b"", b"first")
SECOND_ENTRY = Entry(b"", b"second")


def read_local_entries(node: SimulatedNode, key: bytes = KEY) -> list[Entry]:
    return decode_records(node.storage.engine.get_records([key]))[0]


def send_request(node: SimulatedNode, method, request) -> asyncio.Task:
    """Call `node` once, as a client whose routing table never changes."""
    return asyncio.create_task(node.cluster.create_client_pool().call(node.config.address, method, request))


def send_publish(node: SimulatedNode, entry: Entry) -> asyncio.Task:
    return send_request(node, store_messages.PUBLISH, store_messages.PublishRequest(0, [(KEY, entry)]))


def send_lookup(node: SimulatedNode) -> asyncio.Task:
    return send_request(node, store_messages.LOOKUP, store_messages.NamesRequest(0, [KEY]))


def hold_writes(primary: SimulatedNode, backup: SimulatedNode) -> None:
    """Delay replicated writes on the present connections between the two nodes, until `release_writes`."""
    network = primary.cluster.network
    held = [c for c in network.connections if (c.host, c.remote.host) == (primary.host, backup.host)]
    assert held
    network.is_held = lambda sender, method, body: sender in held and method == b"replica.write"


def release_writes(primary: SimulatedNode) -> None:
    primary.cluster.network.is_held = lambda sender, method, body: False


async def expect_unavailable(*requests) -> None:
    for outcome in await asyncio.gather(*requests, return_exceptions=True):
        if not isinstance(outcome, ClusterUnavailableError):
            pytest.fail(f"expected ClusterUnavailableError, got {outcome!r}")
