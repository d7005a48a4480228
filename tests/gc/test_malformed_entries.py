"""A malformed entry of a faulty client stops neither GC nor fsck, unless a checkpoint needs its task tree."""

import pytest

from recell.formats.checkpoint import Checkpoint, encode_checkpoint
from recell.formats.entry import LINK, Entry, EntryKind, make_key
from recell.formats.errors import RecellError
from tests.support.gc_simulation import SimulatedUser, create_gc_cluster
from tests.support.simulation.loop import simulated

MALFORMED_TREES = {
    "unknown version": b"\0junk",
    "no MessagePack": b"\0\x01\xc1",
    "unequal columns": b"\0\x01\x91\x94\xa1a\x90\x91\xc4\x00\x90",
    "short digest": b"\x01ab",
}
ENTRIES = {name: Entry(b"", b"\0", tasks=tree) for name, tree in MALFORMED_TREES.items()} | {
    "short result": Entry(b"", b"\x01ab"),
    "unknown tag": Entry(b"", b"\x07" * 50),
    "short link": Entry(b"v", b"\0ab", flags=LINK),
    "link of unknown kind": Entry(b"v", b"\0" + b"\x63" * 40, flags=LINK),
}


@pytest.mark.parametrize("kind", [EntryKind.TASK, EntryKind.CELL], ids=lambda kind: kind.name)
@pytest.mark.parametrize("name", ENTRIES)
@simulated
async def test_gc_retains_and_then_reclaims_a_malformed_entry(kind, name):
    async with create_gc_cluster() as cluster:
        user = await SimulatedUser.connect(cluster)
        await user.store.publish([(make_key(kind, b"1" * 32), ENTRIES[name])])
        assert (await user.collect_garbage(86400.0)).live_entries == 1
        await user.find_problems()
        assert (await user.collect_garbage()).live_entries == 0


@pytest.mark.parametrize("name", ["unknown version", "no MessagePack"])
@simulated
async def test_unreadable_task_tree_of_a_checkpoint_still_stops_gc(name):
    async with create_gc_cluster() as cluster:
        user = await SimulatedUser.connect(cluster)
        await user.catalog.open_session()
        await user.commit("notebook", await user.put(encode_checkpoint(Checkpoint([ENTRIES[name]]))))
        with pytest.raises(RecellError, match=r"of notebook is unreadable|upgrade recell"):
            await user.collect_garbage()
