"""An entry that moves to another key at any point of a GC cycle keeps its blobs."""

import itertools

import pytest

from recell.cluster.gc.driver import TraversalDriver
from recell.cluster.variants import lookup_variants
from recell.formats.entry import Entry, EntryKind, make_key
from tests.support.gc_simulation import SimulatedUser, compute_fingerprint, create_gc_cluster
from tests.support.simulation.loop import simulated


@pytest.mark.parametrize("kind", [EntryKind.TASK, EntryKind.CELL])
@pytest.mark.parametrize(
    ("earlier_moves", "moves"),
    [
        ([], ["archive"]),
        ([], ["retire"]),
        ([], ["archive", "retire"]),
        ([], ["archive", "restore"]),
        (["archive"], ["restore"]),
        (["archive"], ["retire"]),
    ],
)
@simulated
async def test_entry_that_a_session_hit_survives_a_move_before_each_phase(
    monkeypatch, kind, earlier_moves, moves
):
    run_phase = TraversalDriver.run_phase

    async def move_entry(names):
        for name in names:
            if name == "archive":
                await user.archive_variants(key, old.variant)
            elif name == "retire":
                await user.store.discard([(key, old)])
            else:
                await user.store.publish([(key, Entry(old.variant, new.result))])

    async def move_and_run_phase(self, phase):
        if schedule:
            await move_entry(schedule.pop(0))
        await run_phase(self, phase)

    monkeypatch.setattr(TraversalDriver, "run_phase", move_and_run_phase)
    async with create_gc_cluster() as cluster:
        user, admin = await SimulatedUser.connect(cluster), await SimulatedUser.connect(cluster)
        for phase_index in itertools.count():
            key, schedule = make_key(kind, compute_fingerprint(phase_index)), []
            old, new = [
                Entry(compute_fingerprint(index), await user.put_result(2 * phase_index + index))
                for index in range(2)
            ]
            await user.store.publish([(key, old), (key, new)])
            await move_entry(earlier_moves)
            await admin.collect_garbage(keep_unused=86400)  # The stamps of the blobs expire.
            await user.catalog.open_session()
            assert await lookup_variants(user.store, [(key, old.variant)]) == [old]

            schedule = [[]] * phase_index + [moves]
            await admin.collect_garbage()
            if schedule:
                break
            await admin.collect_garbage()
            await user.verify_contents(old.result)
            expected = None if "retire" in moves else old
            assert await lookup_variants(user.store, [(key, old.variant)]) == [expected]
            assert await admin.find_problems() == []
            await user.catalog.close_session()
        assert phase_index > 5
