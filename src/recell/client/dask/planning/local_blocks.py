"""Finds the blocks that the client computes faster than it could fetch them from a task.

`load()` and `to_netcdf` of barely processed input would otherwise copy that input into the store. Only exact
steps qualify, so the choice changes no value. See journal/dask-data-movement.md.
"""

from recell.client.dask.graph import costs
from recell.client.dask.graph.array_files import is_fast_to_decode, locate_array
from recell.client.dask.graph.nodes import Node, collect_unsaved_nodes, list_read_constants


def replace_cheap_blocks(needed: list[Node], is_streamed: bool) -> list[Node]:
    """Return the planned nodes `needed` by LOCAL steps, with cheap ones replaced by their saved ancestors.

    `is_streamed` says that the client releases each block after use, so its memory must stay bounded.
    """
    cheap = {
        node: None
        for node in needed
        if node.is_exact and not node.is_saved and node.cost <= node.size * costs.MAX_LOCAL_COST_PER_BYTE
    }
    if sum(node.size for node in cheap) < costs.MIN_LOCAL_SIZE:
        return needed
    steps, saved_nodes = collect_unsaved_nodes(list(cheap), ())
    if any(node.is_transient for node in saved_nodes):  # Only tasks can load those.
        return needed
    if not _are_reads_fast(steps) or (is_streamed and _estimate_peak_size(steps) > costs.MAX_LOCAL_PEAK_SIZE):
        return needed
    return [*(node for node in needed if node not in cheap), *saved_nodes]


def _are_reads_fast(steps: list[Node]) -> bool:
    """The first array stands for all, because finding the compression of each would open its file."""
    arrays = list(filter(costs.is_library_array, list_read_constants(steps)))
    return all(map(locate_array, arrays)) and all(map(is_fast_to_decode, arrays[:1]))


def _estimate_peak_size(steps: list[Node]) -> int:
    """Return the largest total size of the values that are kept for later `steps`."""
    live: set[Node] = set()
    live_size = peak_size = 0
    for node in reversed(steps):
        if node in live:
            live_size -= node.size
        live_size += sum(operand.size for operand in set(node.operands) - live)
        live.update(node.operands)
        peak_size = max(peak_size, live_size)
    return peak_size
