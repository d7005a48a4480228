"""The disk space that a store node holds for a failover."""

import asyncio
import contextlib
from types import SimpleNamespace

from recell.cluster.placement import create_placement
from recell.server import failover_reserve
from tests.storage.test_node_storage import run_with_storage
from tests.support.simulation.loop import wait_until


def test_reserve_keeps_its_size_while_the_index_is_flushed(tmp_path, monkeypatch):
    sizes = []
    monkeypatch.setattr(
        failover_reserve, "adjust_space_reserve", lambda directory, name, size, **_: sizes.append(size)
    )

    async def measure_reserve(storage):
        sizes.clear()
        store = SimpleNamespace(node_id="store-0", placement=create_placement(1, 1))
        task = asyncio.create_task(failover_reserve.FailoverReserve(store, storage, tmp_path).run())
        await wait_until(lambda: sizes)
        task.cancel()
        return sizes[0]

    async def compare_reserves(storage):
        storage.engine.put_records([(b"\1" + index.to_bytes(32), b"value") for index in range(2000)])
        await storage.sync()
        expected_size = await measure_reserve(storage)
        with contextlib.closing(storage.engine.table.flush()) as steps:
            next(steps)
            assert await measure_reserve(storage) >= expected_size

    run_with_storage(tmp_path, compare_reserves)
