import asyncio

from recell.storage.pacing import IterationBudget
from tests.support.simulation.loop import simulated


@simulated
async def test_burst_is_admitted_in_order_over_several_iterations():
    budget, admitted = IterationBudget(limit=20), []

    async def run_request(index):
        await budget.acquire(10)
        admitted.append(index)

    tasks = [asyncio.create_task(run_request(index)) for index in range(10)]
    await asyncio.sleep(0)
    assert admitted == [0, 1]
    tasks[5].cancel()
    while not all(task.done() for task in tasks):
        previous_count = len(admitted)
        await asyncio.sleep(0)
        assert len(admitted) - previous_count <= 2
    assert admitted == [0, 1, 2, 3, 4, 6, 7, 8, 9]
