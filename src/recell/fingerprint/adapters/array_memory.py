"""Detection of arrays in one payload that overlap in memory, so that they are restored as views."""

import array as array_module
import bisect
import collections
import itertools
import mmap
import pickle
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple, TypeAlias

import msgspec
import numpy

from recell.fingerprint.adapters.process_memory import copy_to_shared_mapping, is_process_shared
from recell.fingerprint.addresses import iterate_ids
from recell.fingerprint.context import Findings
from recell.fingerprint.encoder import Encoder
from recell.fingerprint.registry import Reduction, Sharing, make_call, register_reducer

Array: TypeAlias = "numpy.ndarray[Any, Any]"
# The first address of a range, and the one after its last.
Bounds: TypeAlias = tuple[int, int]

_OWNER_TYPES = (numpy.ndarray, bytes, bytearray, mmap.mmap, array_module.array)
_MAX_PAIRWISE_COUNT = 64
_MAX_OVERLAP_WORK: Any = 10_000
_WRITABLE_FLAG = 0x400


class ArrayUse(NamedTuple):
    """An array that a payload holds. If `is_borrowed`, its holder copies it before a shared write.

    If `is_private`, it has the labels of an index, and is restored as a view only of a writable array.
    """

    array: Array
    is_borrowed: bool
    is_private: bool = False


class SharedMemory(msgspec.Struct):
    """Stands for the bytes from address `start` to `stop` of the memory that `owner` keeps alive."""

    owner: object
    start: int
    stop: int

    @property
    def __array_interface__(self) -> dict[str, Any]:
        return {
            "version": 3,
            "typestr": "|u1",
            "shape": (self.stop - self.start,),
            "data": (self.start, True),
        }


class SharedItems(msgspec.Struct):
    """Stands for memory that holds references: the contiguous `items` from address `start` on."""

    items: Array
    start: int


def find_memory_owner(array: Any) -> Any:
    while True:
        base = array.obj if isinstance(array, memoryview) else getattr(array, "base", None)
        if base is None or base is array:  # A Cython array is its own base.
            return array
        array = base


def is_writable_array(array: Array) -> bool:
    """Reading `flags.writeable` warns for the results of broadcast_arrays."""
    return bool(array.flags.num & _WRITABLE_FLAG)


def list_writable_arrays(uses: Iterable[ArrayUse]) -> list[Array]:
    """Return the arrays of `uses` through which code can write to their memory."""
    return [use.array for use in uses if not use.is_borrowed and is_writable_array(use.array)]


def get_address(array: Array) -> int:
    address: int = array.__array_interface__["data"][0]
    return address


def make_layout_key(use: ArrayUse) -> object:
    """Identify an array by its memory, because reducers create new views each time that they run."""
    array = use.array
    return get_address(array), array.shape, array.strides, array.itemsize, use.is_borrowed, use.is_private


def view_buffer(buffer: Any) -> ArrayUse:
    return ArrayUse(numpy.frombuffer(buffer, numpy.uint8), is_borrowed=False)


def has_foreign_owner(array: Array) -> bool:
    """Return whether a native object holds the memory of `array`, which may then be another array's."""
    return not issubclass(type(find_memory_owner(array)), _OWNER_TYPES)


def find_source_arrays(ranges: Iterable[Bounds], arrays: list[Array]) -> Iterator[tuple[Bounds, list[Array]]]:
    """Yield each of the address `ranges` that is in the memory of writable `arrays`, with those arrays."""
    ranges = list(ranges)
    distinct_arrays = dict(zip(iterate_ids(arrays), arrays, strict=True)).values() if ranges else ()
    if not (
        uses := [ArrayUse(item, False) for item in distinct_arrays if item.size and is_writable_array(item)]
    ):
        return
    groups, starts, stops = zip(*_group_by_bounds(uses), strict=True)
    for start, stop in ranges:
        if overlapping := groups[bisect.bisect_right(stops, start) : bisect.bisect_left(starts, stop)]:
            yield (start, stop), [use.array for group in overlapping for use in group]


def _add_foreign_uses(encoder: Encoder, uses_by_owner: dict[int, list[ArrayUse]]) -> None:
    """List the buffers and arrays that use an array's memory through native code under that array's owner."""
    foreign_uses, arrays = list(map(view_buffer, encoder.findings.foreign_buffers)), list[Array]()
    for uses in uses_by_owner.values():
        if has_foreign_owner(uses[0].array):
            # Copy-on-write does not know of this sharing, so a write reaches borrowed arrays too.
            foreign_uses += [*uses, *(ArrayUse(use.array, False) for use in uses if use.is_borrowed)]
        else:
            arrays += [use.array for use in uses if not use.is_private]
    uses_by_bounds = collections.defaultdict(list)
    for use in foreign_uses:
        uses_by_bounds[get_bounds(use.array)].append(use)
    for bounds, sources in find_source_arrays(uses_by_bounds, arrays) if foreign_uses else ():
        # The owner moves to the end, so that its layouts replace those of the native object.
        owner_id = id(find_memory_owner(sources[0]))
        uses = uses_by_owner[owner_id] = uses_by_owner.pop(owner_id)
        uses += uses_by_bounds[bounds]


def _list_exposed_labels(findings: Findings) -> list[ArrayUse]:
    """Return the arrays of indexes whose memory the payload also holds in a writable array."""
    labels = [(get_bounds(use.array), use) for use in findings.label_arrays]
    arrays = list_writable_arrays(findings.arrays) if labels else []
    exposed_bounds = dict(find_source_arrays((bounds for bounds, _ in labels), arrays))
    return [use for bounds, use in labels if bounds in exposed_bounds]


def plan_shared_memory(encoder: Encoder) -> dict[object, SharedMemory | SharedItems]:
    """Return, by layout key, the shared memory of each array that overlaps another one."""
    uses_by_owner = collections.defaultdict(list)
    for use in (*encoder.findings.arrays, *_list_exposed_labels(encoder.findings)):
        uses_by_owner[id(find_memory_owner(use.array))].append(use)
    if encoder.context.namespace is not None:
        _add_foreign_uses(encoder, uses_by_owner)
    layouts: dict[object, SharedMemory | SharedItems] = {}
    for candidates in uses_by_owner.values():
        owner = find_memory_owner(candidates[0].array)
        if isinstance(owner, bytearray | array_module.array) and encoder.has_encoded(owner):
            bounds = get_bounds(numpy.frombuffer(owner, numpy.uint8))
            layouts.update(dict.fromkeys(map(make_layout_key, candidates), SharedMemory(owner, *bounds)))
            continue
        if len(candidates) < 2 or all(use.is_borrowed for use in candidates):
            continue
        for group, start, stop in _group_by_bounds(candidates):
            is_exposed = not all(use.is_borrowed for use in group)
            if is_exposed and _has_overlap([use.array for use in group], stop - start):
                memory = _select_memory(group[0].array, start, stop)
                layouts.update({make_layout_key(use): memory for use in group})
    return layouts


def _select_memory(array: Array, start: int, stop: int) -> SharedMemory | SharedItems:
    """Return the addresses from `start` to `stop` of the memory that `array` views."""
    root: Any = array
    base, owner = root, find_memory_owner(array)
    while base is not owner and (base := getattr(base, "base", None)) is not None:
        root = base if isinstance(base, numpy.ndarray) else root
    if not root.dtype.hasobject:
        return SharedMemory(array, start, stop)
    first, last = ((address - get_address(root)) // root.itemsize for address in (start, stop - 1))
    items = numpy.asarray(root).ravel("K")[first : last + 1]
    return SharedItems(items, get_address(items))


def ensure_writable(buffer: Any) -> Any:
    return bytearray(buffer) if type(buffer) is not numpy.ndarray and memoryview(buffer).readonly else buffer


@register_reducer(SharedMemory)
def _reduce_shared_memory(memory: SharedMemory, encoder: Encoder) -> Reduction:
    if not isinstance(memory.owner, numpy.ndarray):
        # A bytearray or similar buffer that the payload also holds directly.
        return make_call(ensure_writable, memory.owner)
    is_shared = is_process_shared(find_memory_owner(memory.owner), memory.owner, encoder)
    return Reduction(
        copy_to_shared_mapping if is_shared else ensure_writable,
        (pickle.PickleBuffer(numpy.asarray(memory).data),),
        sharing=Sharing.PRESERVED,
    )


def get_bounds(array: Array) -> tuple[int, int]:
    if array.flags.forc and array.size:
        return (address := get_address(array)), address + array.nbytes
    extents = [(length - 1) * stride for length, stride in zip(array.shape, array.strides, strict=True)]
    address = get_address(array)
    start = address + sum(extent for extent in extents if extent < 0)
    return start, address + sum(extent for extent in extents if extent > 0) + array.itemsize


def _group_by_bounds(uses: list[ArrayUse]) -> Iterator[tuple[list[ArrayUse], int, int]]:
    group: list[ArrayUse] = []
    group_start = group_stop = 0
    for (start, stop), use in sorted(
        ((get_bounds(use.array), use) for use in uses), key=lambda item: item[0]
    ):
        if start >= group_stop:
            if group:
                yield group, group_start, group_stop
            group, group_start = [], start
        group.append(use)
        group_stop = max(group_stop, stop)
    if group:
        yield group, group_start, group_stop


def _has_overlap(arrays: list[Array], span_size: int) -> bool:
    """Return False only if no two of `arrays` share a byte, as two columns of one matrix do not."""
    if len(arrays) < 2:
        return False
    if len(arrays) > _MAX_PAIRWISE_COUNT or sum(array.nbytes for array in arrays) > span_size:
        return True
    pairs = itertools.combinations(arrays, 2)
    return any(numpy.may_share_memory(first, second, _MAX_OVERLAP_WORK) for first, second in pairs)
