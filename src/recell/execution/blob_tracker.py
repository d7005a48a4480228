"""Arranges the workers that fetch one blob at about the same time into a distribution tree."""

from collections import OrderedDict

from recell.formats.digest import Digest

# As many again read a content from the store before it counts as popular.
DIRECT_READER_COUNT = 6
FAN_OUT = 4
# Workers are assumed to cache a blob for this many seconds after its first reader asked for it.
TREE_LIFETIME = 10.0


class BlobTracker:
    def __init__(self) -> None:
        self._trees: OrderedDict[Digest, tuple[float, list[str]]] = OrderedDict()

    def assign_sources(self, digests: list[Digest], address: str, now: float) -> list[str]:
        """Return for each digest the worker from which `address` fetches it, or "" for the store."""
        while self._trees and next(iter(self._trees.values()))[0] < now - TREE_LIFETIME:
            self._trees.popitem(last=False)
        sources = []
        for digest in digests:
            _, readers = self._trees.setdefault(digest, (now, []))
            parent_index = (len(readers) - DIRECT_READER_COUNT) // FAN_OUT
            sources.append("" if parent_index < 0 or address in readers else readers[parent_index])
            readers.append(address)
        return sources
