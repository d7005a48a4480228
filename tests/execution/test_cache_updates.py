"""A store node that joins receives the whole cache of every worker at once."""

import asyncio

from recell.execution.cache_updates import MAX_CONTENTS_PER_STEP, CacheUpdateQueue
from recell.execution.protocol import CacheUpdate


def test_large_backlog_is_applied_in_order_over_several_loop_steps():
    async def count_applied_updates():
        queue, counts = CacheUpdateQueue(lambda peer, _: peers.append(peer)), []
        for peer in range(7):
            queue.add_update(CacheUpdate([b"content"] * (MAX_CONTENTS_PER_STEP // 2), []), peer)
        for _ in range(4):
            counts.append(len(peers))
            await asyncio.sleep(0)
        queue.add_update(CacheUpdate([], [b"content"]), 7)
        return counts

    peers = []
    assert asyncio.run(count_applied_updates()) == [2, 4, 6, 7]
    assert peers == list(range(8))
