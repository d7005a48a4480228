"""Reads only the part of a block that a task slices.

A monthly climatology over yearly blocks has 12 tasks that each need a twelfth of every block.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Sequence
from typing import Any

import msgspec

from recell.client.dask.graph import costs, expressions
from recell.client.dask.graph.costs import Kind
from recell.client.dask.graph.nodes import Node, Operation, evaluate_node


class ReadWindow(msgspec.Struct, array_like=True):
    """The (start, stop) `bounds` on each axis of a block. Operand `index_position` has the block's slices."""

    index_position: int
    bounds: list[tuple[int, int]]


class _Selection(msgspec.Struct):
    index: tuple[Any, ...]


class _IndexProbe:
    __iter__ = None

    def __getitem__(self, index: Any) -> _Selection:
        return _Selection(index if type(index) is tuple else (index,))


def find_read_windows(nodes: Sequence[Node], outputs: Sequence[Node]) -> dict[Node, ReadWindow]:
    """Return a window for each large read among a task's `nodes` of which the task uses at most half."""
    reads = {node for node in nodes if node.kind is Kind.READ and node.size >= costs.MIN_WINDOWED_READ_SIZE}
    reads.difference_update(outputs)
    consumers: defaultdict[Node, list[Node]] = defaultdict(list)
    for node in nodes if reads else ():
        for operand in node.operands:
            if operand in reads:
                consumers[operand].append(node)
    windows = {read: _find_window(read, slices) for read, slices in consumers.items()}
    return {read: window for read, window in windows.items() if window}


def read_window(read: Callable[[list[Any]], Any], operands: list[Any], window: ReadWindow) -> Any:
    """Return the block `read(operands)`, in which the elements outside `window` may be uninitialized."""
    import numpy as np

    index = operands[window.index_position]
    narrowed = operands.copy()
    narrowed[window.index_position] = tuple(
        slice(axis.start + start, axis.start + stop)
        for axis, (start, stop) in zip(index, window.bounds, strict=True)
    )
    part = read(narrowed)
    if type(part) is not np.ndarray or not part.flags.c_contiguous:
        return read(operands)
    block = np.empty([axis.stop - axis.start for axis in index], part.dtype)
    block[tuple(slice(*bounds) for bounds in window.bounds)] = part
    return block


def _find_window(read: Node, consumers: list[Node]) -> ReadWindow | None:
    if any(consumer.kind is not Kind.SLICE for consumer in consumers):
        return None
    if not (shape := _get_read_shape(read)):
        return None
    # The first and last slices usually span the block, which spares decoding the others.
    for sample in ([consumers[0], consumers[-1]], consumers):
        boxes = [_compute_bounds(_find_index(consumer), shape) for consumer in sample]
        bounds = [
            (min(start for start, _ in axis), max(stop for _, stop in axis))
            for axis in zip(*boxes, strict=True)
        ]
        if not 0 < 2 * math.prod(stop - start for start, stop in bounds) <= math.prod(shape):
            return None
    return ReadWindow(len(read.operands) - 1, bounds)


def find_slice_bounds(read: Node, consumer: Node) -> list[tuple[int, int]]:
    """Return the range on each axis that the slice `consumer` needs of `read`, or [] if it is unknown."""
    return _compute_bounds(_find_index(consumer), shape) if (shape := _get_read_shape(read)) else []


def estimate_slice_sizes(block_size: int, slices: list[Node], extents: dict[Operation, Any]) -> list[int]:
    """Return the size of each of the `slices` of a block. They are equal unless all bounds are literal.

    `extents` caches the result of `_measure_box` for each operation.
    """
    for node in slices:
        if node.operation not in extents:
            extents[node.operation] = _measure_box(node.operation.code)
    counts, stop_lists = zip(*[extents[node.operation] for node in slices], strict=True)
    if not all(counts) or len(set(map(len, stop_lists))) > 1:
        return [block_size // len(slices) + 1] * len(slices)
    element_count = math.prod(map(max, zip(*stop_lists, strict=True)))
    return [block_size * count // element_count + 1 for count in counts]


def _measure_box(code: bytes) -> tuple[int, list[int]]:
    """Return the number of elements that the slicing step `code` selects, or 0, and each axis's stop."""
    element_count, stops = 1, []
    match msgspec.msgpack.decode(code):
        case [expressions.CALL, _, [[expressions.OPERAND, 0], [expressions.TUPLE, *axes]], _]:
            for axis in axes:
                match axis:
                    case [expressions.SLICE, int(start), int(stop), None] if 0 <= start < stop:
                        element_count *= stop - start
                        stops.append(stop)
                    case _:
                        return 0, []
            return element_count, stops
    return 0, []


def _get_read_shape(read: Node) -> list[int]:
    if not read.operands or read.operation.profile.pass_count != 1:  # The step does more than one read.
        return []
    index = evaluate_node(read.operands[-1])
    if type(index) is not tuple or not all(map(_is_block_slice, index)):
        return []
    return [int(axis.stop - axis.start) for axis in index]


def _is_block_slice(axis: Any) -> bool:
    return (
        type(axis) is slice
        and axis.step is None
        and None not in (axis.start, axis.stop)
        and 0 <= axis.start < axis.stop
    )


def _find_index(consumer: Node) -> tuple[Any, ...]:
    """Return the index that `consumer` applies to its block, or () if it does anything else."""
    try:
        selection = evaluate_node(consumer, _IndexProbe())
    except (LookupError, TypeError, ValueError):
        return ()
    return selection.index if isinstance(selection, _Selection) else ()


def _compute_bounds(index: tuple[Any, ...], shape: list[int]) -> list[tuple[int, int]]:
    """Return a (start, stop) range per axis that contains every element that `index` selects."""
    import numpy as np

    whole_block = [(0, length) for length in shape]
    bounds = []
    for item, length in zip((item for item in index if item is not None), shape, strict=False):
        if type(item) is slice:
            selected = range(length)[item]
            first, last = sorted((selected[0], selected[-1])) if selected else (0, 0)
        elif (positions := np.asarray(item)).dtype.kind in "iu" and positions.size:
            positions = positions.astype(np.int64) % length
            first, last = int(positions.min()), int(positions.max())
        else:
            return whole_block
        bounds.append((first, last + 1))
    return bounds + whole_block[len(bounds) :]
