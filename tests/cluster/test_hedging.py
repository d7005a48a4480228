"""A slow read is repeated at another replica."""

import asyncio
import contextlib
import os

import pytest

from recell.cluster.hedging import MAX_HEDGE_BURST, MAX_HEDGED_FRACTION, MIN_HEDGE_DELAY, ReadHedger
from recell.cluster.store_client import StoreClient
from recell.formats.blob import create_node, encode_blob
from recell.formats.errors import ClusterUnavailableError
from tests.support.simulation.loop import simulated


async def answer_after(delay, outcome):
    await asyncio.sleep(delay)
    if isinstance(outcome, Exception):
        raise outcome
    return outcome


def run_read(hedger, delay, outcome="first", hedge_outcome="hedge"):
    return hedger.run_read(answer_after(delay, outcome), lambda: answer_after(0.001, hedge_outcome))


@simulated
async def test_only_a_slow_read_is_hedged():
    assert await run_read(ReadHedger(), MIN_HEDGE_DELAY / 2) == "first"
    assert await run_read(ReadHedger(), 60) == "hedge"


@simulated
async def test_failed_hedge_leaves_the_outcome_to_the_first_read():
    error = ClusterUnavailableError("hedge")
    assert await run_read(ReadHedger(), 60, "first", error) == "first"
    with pytest.raises(ClusterUnavailableError, match="first"):
        await run_read(ReadHedger(), 60, ClusterUnavailableError("first"), error)


@simulated
async def test_read_is_not_slow_if_all_reads_are():
    hedger = ReadHedger()
    for _ in range(5):
        await hedger.run_read(answer_after(2, "first"), lambda: None)
    assert await run_read(hedger, 2) == "first"


@simulated
async def test_hedges_are_limited_except_for_a_silent_node():
    hedger = ReadHedger()
    outcomes = [await run_read(hedger, delay) for delay in [0.5, *[0.001] * 9] * 50]
    assert MAX_HEDGE_BURST < outcomes.count("hedge") <= MAX_HEDGE_BURST + MAX_HEDGED_FRACTION * len(outcomes)
    assert await asyncio.gather(*(run_read(hedger, 60) for _ in range(20))) == ["hedge"] * 20


def test_blob_is_read_while_its_primary_is_up_but_does_not_answer(cluster):
    blob = encode_blob(create_node(os.urandom(1000)))

    async def fetch_blob():
        with contextlib.closing(await StoreClient.connect(cluster.config)) as store:
            await store.put_blobs([blob])
            call, primary = store.connections.call, store.get_primary(blob.digest)
            store.connections.call = lambda address, *arguments: (
                asyncio.Event().wait() if address == primary else call(address, *arguments)
            )
            return await asyncio.wait_for(store.get_blobs([blob.digest]), 120)

    assert asyncio.run(fetch_blob()) == [blob]
