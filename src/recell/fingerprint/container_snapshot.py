"""Proving that lists, dicts and sets are unchanged, so that the next task can use them without a new copy."""

import gc
from collections.abc import Iterable

from recell.fingerprint.addresses import create_version_reader, pack_ids

MUTABLE_CONTAINER_TYPES = frozenset({dict, list, set})


class ContainerSnapshot:
    """The present items of those of `objects` that are lists, dicts or sets."""

    def __init__(self, objects: Iterable[object]) -> None:
        objects = list(objects)
        self._collections = [item for item in objects if type(item) is list or type(item) is set]
        self._read_versions = create_version_reader([item for item in objects if type(item) is dict])
        self._items = gc.get_referents(*self._collections)  # Keeps their addresses from being reused.
        self._signature = self._read_signature()

    def is_unchanged(self) -> bool:
        return self._read_signature() == self._signature

    def _read_signature(self) -> object:
        addresses = pack_ids(gc.get_referents(*self._collections))
        return self._read_versions(), addresses, list(map(len, self._collections))
