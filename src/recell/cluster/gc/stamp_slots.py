"""Epoch stamps in bounded memory: the names whose digests have the same leading bits share a slot."""

import array
import mmap
from collections.abc import Collection

PREFIX_BITS = 16
# A node uses at least 2 ** MIN_SLOT_BITS slots of 4 bytes, and fewer than twice as many.
MIN_SLOT_BITS = 24
MAX_SLOT_BITS = 28
SLOTS_PER_PAGE = 1 << 16


class StampSlots:
    """Only the ranges of the node's own partitions take memory. They are `held_fraction` of all digests."""

    def __init__(self, held_fraction: float) -> None:
        bit_count = MIN_SLOT_BITS
        while bit_count < MAX_SLOT_BITS and held_fraction * 2**bit_count < 2**MIN_SLOT_BITS:
            bit_count += 1
        self._shift = 32 - bit_count
        self._slots_per_prefix = 1 << (bit_count - PREFIX_BITS)
        self._slots = memoryview(mmap.mmap(-1, 4 << bit_count, flags=mmap.MAP_PRIVATE)).cast("I")

    def raise_stamps(self, names: Collection[bytes], epoch: int) -> None:
        slots = self._slots
        for index in self._get_indexes(names):
            if slots[index] < epoch:
                slots[index] = epoch

    def select_below(self, names: Collection[bytes], epoch: int) -> set[bytes]:
        pairs = zip(names, self._get_indexes(names), strict=True)
        return {name for name, index in pairs if self._slots[index] < epoch}

    def read_page(self, prefixes: range) -> tuple[range, bytes]:
        """Return the first few `prefixes`, and their slots."""
        page = prefixes[: SLOTS_PER_PAGE // self._slots_per_prefix]
        return page, self._get_view(page).tobytes()

    def merge_page(self, prefixes: range, page: bytes) -> None:
        """Raise the slots of `prefixes` to those in another node's `page`, which may have another size."""
        slots, others = self._get_view(prefixes), memoryview(page).cast("I")
        slot_stride, other_stride = max(len(slots) // len(others), 1), max(len(others) // len(slots), 1)
        for offset in range(slot_stride):
            merged = slots[offset::slot_stride]
            columns = [others[start::other_stride] for start in range(other_stride)]
            merged[:] = array.array("I", map(max, merged, *columns))

    def _get_view(self, prefixes: range) -> memoryview:
        return self._slots[prefixes.start * self._slots_per_prefix : prefixes.stop * self._slots_per_prefix]

    def _get_indexes(self, names: Collection[bytes]) -> list[int]:
        shift, from_bytes = self._shift, int.from_bytes
        return [from_bytes(name[-32:-28]) >> shift for name in names]
