"""Every queue learns a worker's cache, however the announcements are paced."""

import random

from recell.execution.protocol import CacheUpdate
from recell.execution.worker.announcements import MIN_URGENT_SIZE, CacheAnnouncer
from recell.formats.content import make_stored_content


class RecordingQueue:
    def __init__(self):
        self.contents, self.message_count = set(), 0

    def notify(self, method, update):
        self.contents = self.contents.difference(update.removed).union(update.added)
        self.message_count += 1


def test_queues_converge_with_one_message_per_announcement():
    generator, announcer, cached = random.Random(0), CacheAnnouncer(), set()
    queues = [RecordingQueue() for _ in range(5)]
    for queue in queues:
        announcer.add_queue(queue, [])
    for _ in range(100):
        cached ^= {content := bytes([0, generator.randrange(9)])}
        announcer.announce_changes(
            CacheUpdate([content], []) if content in cached else CacheUpdate([], [content]), 1
        )
    assert sum(queue.message_count for queue in queues) == 100
    for _ in queues:
        announcer.announce_changes(CacheUpdate([], []), 1)
    assert [queue.contents for queue in queues] == [cached] * 5


def test_large_download_reaches_every_queue_at_once():
    announcer, content = CacheAnnouncer(), make_stored_content(bytes(32), MIN_URGENT_SIZE)
    queues = [RecordingQueue() for _ in range(5)]
    for queue in queues:
        announcer.add_queue(queue, [])
    announcer.announce_changes(CacheUpdate([content], []), 1)
    assert [queue.contents for queue in queues] == [{content}] * 5
