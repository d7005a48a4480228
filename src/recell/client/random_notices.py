"""Says when identical calls of a function that draws unseeded random numbers share one result."""

import collections
from collections.abc import Callable

from recell.formats.digest import Digest


class RandomNotices:
    def __init__(self, notify: Callable[[str], None]) -> None:
        self._notify = notify
        self._counts: collections.Counter[Digest | str] = collections.Counter()

    def begin_cell(self) -> None:
        self._counts.clear()

    def add_task(self, name: str, fingerprint: Digest) -> None:
        counts = self._counts
        counts[fingerprint] += 1
        if counts[fingerprint] > 1 and not counts[name]:
            counts[name] += 1
            self._notify(
                f"{name} draws unseeded random numbers, and identical calls share one result. "
                "Pass a seed or a member id to get independent samples"
            )
