"""The lease duration that a worker accepts."""

import asyncio

import pytest

from recell.execution.protocol import LEASE_DURATION, MAX_LEASE_DURATION
from recell.execution.worker.slots import Slots
from tests.support.simulation.loop import simulated


@simulated
async def test_max_lease_duration_grows_until_leases_are_shortened():
    slots = Slots(1, lambda: None)
    await asyncio.sleep(1)
    assert slots.max_lease_duration == pytest.approx(1)
    await asyncio.sleep(60)
    assert slots.max_lease_duration == MAX_LEASE_DURATION
    slots.shorten_leases()
    assert slots.max_lease_duration == LEASE_DURATION
