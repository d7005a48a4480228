"""No request of the store's protocol writes GC's marks, a change log or a retired entry."""

import msgspec
import pytest

from recell.cluster import store_messages as messages
from recell.cluster.blocking_store import BlockingStore
from recell.cluster.config import load_config
from recell.cluster.forwarding import FORWARD_REQUEST
from recell.cluster.gc.messages import ADD_MARKS
from recell.formats.content import NO_CONTENT
from recell.formats.entry import Entry, EntryKind, make_key
from recell.formats.errors import PermissionDeniedError
from recell.formats.history import Archival


@pytest.mark.parametrize(
    "kind", [EntryKind.GC_MARKS, EntryKind.CHANGE_LOG, EntryKind.RETIRED], ids=lambda kind: kind.name
)
def test_member_cannot_write_a_reserved_key_directly_or_through_a_store_node(cluster, kind):
    store = BlockingStore(load_config(cluster.issue_credential(f"member-{kind.value}")))
    client, entry = store.client, Entry(b"", NO_CONTENT)
    key, task_key = (make_key(item, b"\0\0" + b"\xff" * 30) for item in (kind, EntryKind.TASK))
    try:
        assert store.lookup([key]) == [[]]
        address = client.routes.primaries[0]
        body = msgspec.Raw(msgspec.msgpack.encode(messages.PublishRequest(0, [(key, entry)])))
        for send_request in (
            lambda: client.publish([(key, entry)]),
            lambda: client.discard([(key, entry)]),
            lambda: client.archive([Archival(key, [entry], {})]),
            lambda: client.archive([Archival(task_key, [], {b"": key})]),
            lambda: client.connections.call(address, FORWARD_REQUEST, (address, messages.PUBLISH.name, body)),
        ):
            with pytest.raises(PermissionDeniedError, match=kind.name):
                store.run(send_request())
        with pytest.raises(PermissionDeniedError, match="requires the role store"):
            store.run(client.connections.call(address, ADD_MARKS, None))
        assert store.lookup([key]) == [[]]
    finally:
        store.close()
