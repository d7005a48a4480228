"""Records where the transient values of a queue's partitions are (worker/transient_values.py).

The directory is in memory only. A value that it forgets is computed again.
"""

from collections import OrderedDict

from recell.execution import protocol
from recell.execution.protocol import TransientLocation
from recell.formats.digest import Digest
from recell.rpc.handlers import HandlerTable

MAX_ENTRY_COUNT = 2**18


class TransientDirectory:
    def __init__(self) -> None:
        self._locations: OrderedDict[Digest, TransientLocation] = OrderedDict()
        self._unreachable_digests: set[Digest] = set()

    def register(self, server: HandlerTable) -> None:
        server.register(
            protocol.ADD_TRANSIENTS, lambda items, _: [self.add_location(*item) for item in items]
        )
        server.register(protocol.FIND_TRANSIENTS, lambda digests, _: list(map(self._locations.get, digests)))
        server.register(
            protocol.REPORT_UNREACHABLE, lambda digests, _: list(map(self._mark_unreachable, digests))
        )

    def add_location(self, digest: Digest, location: TransientLocation) -> bool:
        """Return whether a consumer has failed to reach a worker that held `digest`."""
        if earlier := self._locations.pop(digest, None):
            location.holders |= {
                key: size for key, size in earlier.holders.items() if key not in location.holders
            }
            location.content = location.content or earlier.content
        self._locations[digest] = location
        if len(self._locations) > MAX_ENTRY_COUNT:
            self._unreachable_digests.discard(self._locations.popitem(last=False)[0])
        was_unreachable = digest in self._unreachable_digests
        self._unreachable_digests.discard(digest)
        return was_unreachable

    def _mark_unreachable(self, digest: Digest) -> None:
        if digest in self._locations:
            self._unreachable_digests.add(digest)
