"""The leases that a worker accepts, and when they run."""

import asyncio

import pytest
import uvloop

from recell.execution.protocol import LEASE_DURATION, MAX_LEASE_DURATION, WorkerInfo
from recell.execution.worker.capacity import Capacity
from recell.execution.worker.slots import STALL_DELAY, Slots
from tests.support.simulation.loop import simulated


def test_waiting_leases_start_in_order_once_an_oversubscription_has_ended():
    capacity = Capacity(WorkerInfo("worker", 1, {}))
    assert list(map(capacity.request_slot, "abcd")) == [True, False, False, False]
    capacity.force_slot("resumed")
    assert list(map(capacity.release_slot, ["a", "b", "resumed", "c"])) == [[], [], ["c"], ["d"]]


@simulated
async def test_max_lease_duration_grows_until_leases_are_shortened():
    slots = Slots(WorkerInfo("worker", 1, {}), lambda: None)
    await asyncio.sleep(1)
    assert slots.max_lease_duration == pytest.approx(1)
    await asyncio.sleep(60)
    assert slots.max_lease_duration == MAX_LEASE_DURATION
    slots.shorten_leases()
    assert slots.max_lease_duration == LEASE_DURATION


@simulated
async def test_blocked_leases_raise_the_depth_until_the_worker_stalls():
    slots = Slots(WorkerInfo("worker", 1, {}), lambda: None)
    for lease, depth, expected_min_depth in [("first", 0, 0), ("second", 3, 1), ("third", 4, 4)]:
        slots.add_lease(lease, depth)
        slots.block_lease(lease, depth)
        assert slots.min_depth == expected_min_depth
    for excess_count in range(1, 5):
        await asyncio.sleep(STALL_DELAY * (excess_count**2 - 0.1))
        assert slots.min_depth == 4
        await asyncio.sleep(STALL_DELAY * 0.2)
        assert slots.min_depth == 1
        slots.add_lease(excess_count, 1)
        slots.block_lease(excess_count, 1)


@simulated
async def test_stall_delay_does_not_grow_along_a_chain_of_calls():
    slots = Slots(WorkerInfo("worker", 1, {}), lambda: None)
    for depth in [50, 51, *range(1, 40)]:
        assert slots.min_depth <= depth
        slots.add_lease(depth, depth)
        slots.block_lease(depth, depth)
        await asyncio.sleep(STALL_DELAY * 4.1)


@simulated
async def test_depth_bound_exempts_other_users_whose_leases_do_not_delay_a_stall():
    slots = Slots(WorkerInfo("worker", 1, {}), lambda: None)
    for lease in ("first", "second"):
        assert slots.bounded_users == set()
        slots.add_lease(lease, 3, "alice")
        slots.block_lease(lease, 3)
    assert (slots.min_depth, slots.bounded_users) == (4, {"alice"})
    for index in range(11):
        slots.add_lease(index, 0, "bob")
        await asyncio.sleep(STALL_DELAY / 10)
        slots.remove_lease(index)
    assert slots.min_depth == 1


def test_extra_offer_beside_a_lease_without_prefetch_delay_under_uvloop():
    async def create_offer():
        slots = Slots(WorkerInfo("worker", 1, {}), lambda: None)
        slots.add_lease("short", 0, "ada")
        assert await slots.acquire_slot("short", 0.001, 0, 0.0)
        await asyncio.sleep(0.01)
        slots.add_lease("next", 0, "ada")
        assert slots.free_count == 0
        return slots.create_extra_offer()

    assert uvloop.run(create_offer()) is not None
