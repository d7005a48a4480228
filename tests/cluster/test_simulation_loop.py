"""Pauses rely on asyncio's private ready queue. If it changed, simulations would pass without that fault."""

import asyncio

from tests.support.simulation.loop import Process, simulated


@simulated
async def test_paused_process_runs_its_uncancelled_callbacks_in_order_after_it_resumes():
    loop, process, events = asyncio.get_running_loop(), Process("host"), []

    async def record_start():
        events.append("task")

    process.call_soon(events.append, "callback")
    process.spawn(record_start())
    process.call(loop.call_later, 2, events.append, "timer")
    expired_timer = process.call(loop.call_later, 1, events.append, "cancelled timer")
    Process("other host").call_soon(events.append, "other process")
    for _ in range(2):  # The second pause begins before any callback has run.
        process.pause()
        await asyncio.sleep(3)
        assert events == ["other process"]
        process.resume()
    expired_timer.cancel()
    await asyncio.sleep(0)
    assert events == ["other process", "callback", "task", "timer"]
