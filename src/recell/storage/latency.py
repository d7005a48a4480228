"""The typical recent duration of a repeated operation."""

import collections
import statistics

WINDOW_DURATION = 1.5
_MAX_SAMPLE_COUNT = 32


class LatencyWindow:
    """All times are in seconds, on one clock."""

    def __init__(self) -> None:
        self._samples: collections.deque[tuple[float, float]] = collections.deque(maxlen=_MAX_SAMPLE_COUNT)

    def add_sample(self, latency: float, now: float) -> None:
        self._samples.append((now, latency))

    def compute_median(self, now: float, pending_latency: float = 0.0) -> float:
        """Return the median of the operations that ended in the last WINDOW_DURATION.

        If none did, return the greater of the last latency and that of the unfinished operation so far.
        """
        recent = [latency for end_time, latency in self._samples if now - end_time <= WINDOW_DURATION]
        if recent:
            return statistics.median_low(recent)
        return max(pending_latency, self._samples[-1][1] if self._samples else 0.0)
