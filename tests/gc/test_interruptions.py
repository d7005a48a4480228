"""A cycle that loses a node's local state, or the reports of its progress, must still delete only garbage."""

import asyncio
import itertools
import sqlite3

import msgspec
import pytest

from recell.cluster.gc.driver import TraversalDriver
from recell.cluster.gc.mark_table import MarkTable
from recell.cluster.gc.messages import Phase, PhaseResult
from recell.cluster.gc.traversal import SENT_MARKS
from recell.cluster.gc.traversal_service import TraversalService
from recell.formats.checkpoint import Checkpoint, encode_checkpoint
from recell.formats.content import Payload, get_digest, pack_links
from recell.formats.entry import Entry, EntryKind, make_key
from recell.formats.errors import ClusterError, ClusterUnavailableError
from recell.formats.records import encode_record
from tests.support.gc_simulation import SimulatedUser, compute_fingerprint, create_gc_cluster
from tests.support.simulation.loop import simulated

DAY = 86400
CHAIN_LENGTH = 16


async def commit_chain(user):
    """Return a checkpoint with a list of linked blobs, each of which only one mark reaches."""
    await user.catalog.open_session()
    content = await user.put_result(0)
    for _ in range(CHAIN_LENGTH):
        content = await user.put(Payload([b"link"], pack_links([content])))
    entry = Entry(b"", await user.put(encode_record((), [content])))
    checkpoint = await user.put(encode_checkpoint(Checkpoint([entry], [])))
    await user.commit("notebook", checkpoint)
    await user.catalog.close_session()
    return checkpoint


@simulated
async def test_cycle_after_a_full_temporary_directory_keeps_checkpoints(monkeypatch):
    raise_marks, call_numbers = MarkTable.raise_marks, itertools.count()

    def fail_once(self, groups):
        if next(call_numbers) == CHAIN_LENGTH:
            raise sqlite3.OperationalError("database or disk is full")
        return raise_marks(self, groups)

    monkeypatch.setattr(MarkTable, "raise_marks", fail_once)
    async with create_gc_cluster() as cluster:
        user = await SimulatedUser.connect(cluster)
        checkpoint = await commit_chain(user)
        cluster.clock_offset += 2 * DAY
        with pytest.raises(ClusterError, match="disk is full"):
            await user.run_routine_cycle(DAY)
        await user.run_routine_cycle(DAY)
        await user.verify_contents(checkpoint)


@pytest.mark.parametrize("node_id", ["store-0", "store-1", "store-2"])
@simulated
async def test_marks_that_were_reported_to_the_former_driver_are_traced(monkeypatch, node_id):
    """One node receives the former driver's request after the others have answered the next driver."""
    poll_phase, run_phase, former_steps = TraversalService._poll_phase, TraversalDriver.run_phase, []
    delayed_requests = []

    async def abort_first_driver(self, phase):
        revision, number = self._step
        if number == 4 and not former_steps:
            former_steps.append((revision, number + 1))
            raise ClusterUnavailableError("injected")
        await run_phase(self, phase)

    async def poll_after_former_driver(self, request, peer):
        if former_steps and not delayed_requests and self._store.node_id == node_id:
            delayed_requests.append(request)
            await asyncio.sleep(0.5)
            await poll_phase(self, msgspec.structs.replace(request, step=former_steps[0]), peer)
        return await poll_phase(self, request, peer)

    monkeypatch.setattr(TraversalDriver, "run_phase", abort_first_driver)
    monkeypatch.setattr(TraversalService, "_poll_phase", poll_after_former_driver)
    async with create_gc_cluster() as cluster:
        user = await SimulatedUser.connect(cluster)
        checkpoint = await commit_chain(user)
        await user.collect_garbage()
        await user.verify_contents(checkpoint)


@pytest.mark.parametrize("lost_number", range(5, 8))
@simulated
async def test_marks_of_a_traversal_that_expired_before_its_report_are_traced(monkeypatch, lost_number):
    poll_phase, poll_numbers = TraversalService._poll_phase, itertools.count()

    async def expire_before_report(self, request, peer):
        result = await poll_phase(self, request, peer)
        if request.indexes and result.counts.get(SENT_MARKS) and next(poll_numbers) == lost_number:
            self._remove_traversal((request.plan.purpose, request.plan.generation))
            await asyncio.sleep(0.5)
            return PhaseResult({}, {})
        return result

    monkeypatch.setattr(TraversalService, "_poll_phase", expire_before_report)
    async with create_gc_cluster() as cluster:
        user = await SimulatedUser.connect(cluster)
        checkpoint = await commit_chain(user)
        await user.collect_garbage()
        await user.verify_contents(checkpoint)


@simulated
async def test_failover_keeps_the_result_of_a_reused_entry_that_was_recomputed(monkeypatch):
    """The entry moves to a key of the sweep that has finished, and the crash loses the barrier's marks."""
    run_phase, has_failed_over = TraversalDriver.run_phase, False

    async def discard_and_fail_over(self, phase):
        nonlocal has_failed_over
        if phase is Phase.SWEEP_TASK_ENTRIES and not has_failed_over:
            has_failed_over = True
            await collector.store.discard([(key, entry)])
            await collector.publish(EntryKind.TASK, task, Entry(b"", await collector.put_result(-1)))
            primary.crash()
            await cluster.wait_until_stable()
        await run_phase(self, phase)

    async with create_gc_cluster() as cluster:
        user, collector = [await SimulatedUser.connect(cluster) for _ in range(2)]
        for task in itertools.count():
            key, entry = make_key(EntryKind.TASK, compute_fingerprint(task)), await user.run_task(task)
            primary = cluster.get_replicas(key)[0]
            if all(
                primary is not cluster.get_replicas(name)[0] for name in (get_digest(entry.result), bytes(32))
            ):
                break
        await collector.collect_garbage(DAY)
        await user.catalog.open_session()
        assert await user.lookup(EntryKind.TASK, task) == entry
        monkeypatch.setattr(TraversalDriver, "run_phase", discard_and_fail_over)
        await collector.collect_garbage()
        await collector.verify_contents(entry.result)
