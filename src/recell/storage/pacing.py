"""Pauses between the steps of maintenance work, which leave the event loop and the disk to requests."""

import asyncio
import math

MIN_PAUSE = 0.001
# Within ACTIVITY_TIMEOUT of a request, a pause lasts this multiple of the step before it.
PAUSE_RATIO = 4.0
ACTIVITY_TIMEOUT = 1.0
# On a saturated node a step mostly waits for the event loop. This bound keeps maintenance progressing.
MAX_PAUSE = 0.04


class Pacer:
    """All maintenance work of a node shares one instance (journal/garbage-collection.md)."""

    def __init__(self) -> None:
        self._request_time = -math.inf
        self._resume_time = -math.inf

    def record_request(self) -> None:
        self._request_time = asyncio.get_running_loop().time()

    async def pause(self) -> None:
        get_time, duration = asyncio.get_running_loop().time, MIN_PAUSE
        if get_time() - self._request_time < ACTIVITY_TIMEOUT:
            duration += min(PAUSE_RATIO * (get_time() - self._resume_time), MAX_PAUSE)
        await asyncio.sleep(duration)
        self._resume_time = get_time()
