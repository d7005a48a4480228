"""Divides a large map among proxies, so that each worker receives its tasks from one of them.

Divided by index, every part would have a few tasks for every holder, and so as many leases as the whole map.
"""

import itertools
from collections.abc import Iterable, Sequence

from recell.execution.messages import Call
from recell.formats.arguments import list_stored_contents
from recell.formats.batches import split_by_length
from recell.formats.content import NO_CONTENT, Content, get_size
from recell.rpc.method import Method

FIND_HOLDERS = Method("queue.find_holders", list[Content], list[int])
"""Returns for each content a number that identifies a worker which caches it, or NO_HOLDER."""
NO_HOLDER = -1


def list_main_inputs(calls: Iterable[Call]) -> list[Content]:
    """Return the largest stored input of each call, except for those that the first and last call share."""
    inputs = [list_stored_contents(call.arguments) for call in calls]
    is_shared = set(inputs[0]).intersection(inputs[-1]).__contains__
    return [
        contents[0]
        if len(contents) == 1
        else max(itertools.filterfalse(is_shared, contents), key=get_size, default=NO_CONTENT)
        for contents in inputs
    ]


def split_by_holder(indexes: range, holders: Sequence[int], part_count: int) -> list[list[int]]:
    """Divide `indexes` into at most `part_count` parts of equal length, in the order of their `holders`."""
    order = sorted(range(len(indexes)), key=holders.__getitem__)
    return split_by_length([indexes[position] for position in order], -(-len(indexes) // part_count))
