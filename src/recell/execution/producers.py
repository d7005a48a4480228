"""Remembers which worker produced a large result, so that the next task of a chain runs there.

See journal/dask-chains.md.
"""

from collections import OrderedDict
from collections.abc import Iterable

from recell.execution.messages import Call
from recell.formats.arguments import Composite
from recell.formats.content import Content
from recell.formats.entry import Key

MAX_RESULT_COUNT = 4096


class RecentProducers:
    def __init__(self) -> None:
        self._node_ids: OrderedDict[Content, str] = OrderedDict()

    def add_results(self, node_ids: dict[Content, str]) -> None:
        self._node_ids.update(node_ids)
        while len(self._node_ids) > MAX_RESULT_COUNT:
            self._node_ids.popitem(last=False)

    def take_producers(self, calls: Iterable[Call]) -> dict[Key, str]:
        """Return the producer for each call that is the first consumer of exactly one recent result."""
        producers = {}
        for call in calls if self._node_ids else ():
            node_ids = [
                node_id
                for argument in call.arguments
                for content in (argument.inputs if isinstance(argument, Composite) else (argument,))
                if (node_id := self._node_ids.pop(content, None))
            ]
            if len(node_ids) == 1:
                producers[call.key] = node_ids[0]
        return producers
