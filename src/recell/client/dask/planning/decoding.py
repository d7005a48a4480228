"""Finds the sliced blocks whose repeated reading would decompress the same stored chunks again.

Reading part of an uncompressed file costs only that part, so several tasks may each read a block. With
compression they would each decode every chunk that they touch. See journal/dask-transient-values.md.
"""

import math

from recell.client.dask.graph import costs
from recell.client.dask.graph.array_files import get_compressed_chunk_shape
from recell.client.dask.graph.costs import Kind
from recell.client.dask.graph.nodes import Node, list_read_constants
from recell.client.dask.planning.read_windows import find_slice_bounds


class DecodingChecker:
    """The first array with blocks of one size stands for all, because examining one may open its file."""

    def __init__(self) -> None:
        self._chunk_shapes: dict[int, tuple[int, ...]] = {}

    def repeats_decoding(self, node: Node, parts: list[Node]) -> bool:
        """Return whether computing the unsaved `node` for each of its `parts` decodes a chunk twice."""
        if node.size < costs.MIN_WINDOWED_READ_SIZE or (read := _find_read(node)) is None:
            return False
        if read.size not in self._chunk_shapes:
            arrays = filter(costs.is_library_array, list_read_constants([read]))
            self._chunk_shapes[read.size] = next(map(get_compressed_chunk_shape, arrays), ())
        if not (chunk_shape := self._chunk_shapes[read.size]):
            return False
        bounds = find_slice_bounds(read, parts[0]) if read is node else None
        if not bounds or len(bounds) != len(chunk_shape):
            return True
        decoded_count = math.prod(
            (-(-stop // length) - start // length) * length
            for (start, stop), length in zip(bounds, chunk_shape, strict=True)
        )
        return decoded_count > 2 * math.prod(stop - start for start, stop in bounds)


def _find_read(node: Node) -> Node | None:
    """Return the largest read among the unsaved steps behind `node`, following its largest operands."""
    while node.kind is not Kind.READ:
        if not (operands := [item for item in node.operands if item.kind and not item.is_saved]):
            return None
        node = max(operands, key=lambda operand: operand.source_size)
    return node
