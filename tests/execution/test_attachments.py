"""The small inputs that a proxy sends with a lease."""

from msgspec.structs import replace

from recell.execution.attachments import AttachmentCache
from recell.execution.messages import Call
from recell.execution.protocol import Lease
from recell.execution.worker.lease_run import load_attached_inputs
from recell.formats.blob import encode_blob
from recell.formats.content import Payload
from recell.formats.merkle import build_tree
from tests.support.simulation.cluster import SimulatedCluster
from tests.support.simulation.loop import simulated


@simulated
async def test_lease_provides_stored_and_forwarded_inputs_but_no_absent_or_corrupt_one():
    trees = [build_tree(Payload([bytes([index]) * 600, b"second frame"])) for index in range(4)]
    stored, forwarded, _, corrupt = [encode_blob(tree.nodes[0]) for tree in trees]
    contents = [tree.content for tree in trees]
    lease = Lease(b"", "", b"", 0, [b""], [Call(b"", contents)])
    async with SimulatedCluster(0, 3) as cluster:
        client = await cluster.connect_client()
        await client.put_blobs([stored])
        cache = AttachmentCache(client)
        cache.add_blobs([forwarded, replace(stored, digest=corrupt.digest)])
        await cache.prefetch_inputs(lease.calls)
    cache.attach_inputs(lease)
    inputs = load_attached_inputs(lease, set(contents))
    assert {content: list(map(bytes, item.frames)) for content, item in inputs.items()} == {
        contents[index]: [bytes([index]) * 600, b"second frame"] for index in range(2)
    }


@simulated
async def test_unreachable_node_costs_only_its_own_inputs():
    trees = [build_tree(Payload([index.to_bytes(2) * 300])) for index in range(600)]
    blobs = [encode_blob(tree.nodes[0]) for tree in trees]
    lease = Lease(b"", "", b"", 0, [b""], [Call(b"", [tree.content for tree in trees])])
    async with SimulatedCluster(0, 3) as cluster:
        client = await cluster.connect_client()
        await client.put_blobs(blobs)
        late_node, _ = cluster.get_replicas(blobs[0].digest)
        expected = {blob.digest for blob in blobs if cluster.get_replicas(blob.digest)[0] is not late_node}
        late_node.isolate()
        cache = AttachmentCache(client)
        await cache.prefetch_inputs(lease.calls)
    cache.attach_inputs(lease)
    assert {blob.digest for blob in lease.blobs} >= expected
