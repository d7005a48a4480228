"""Proving that lists, dicts and sets are unchanged, so that the next task can use them without a new copy."""

import gc
from collections.abc import Iterable

from recell.fingerprint.addresses import HAS_VERSION_TAGS, create_version_reader, pack_ids

MUTABLE_CONTAINER_TYPES = frozenset({dict, list, set})


class ContainerSnapshot:
    """The present items of those of `objects` that are lists, dicts or sets."""

    def __init__(self, objects: Iterable[object]) -> None:
        objects = list(objects)
        self._collections = [item for item in objects if type(item) is list or type(item) is set]
        dictionaries = [item for item in objects if type(item) is dict]
        self._read_versions = create_version_reader(dictionaries if HAS_VERSION_TAGS else [])
        self._dictionaries = [] if HAS_VERSION_TAGS else dictionaries
        self._items = self._list_items()  # Keeps their addresses from being reused.
        self._signature = self._read_signature()

    def is_unchanged(self) -> bool:
        return self._read_signature() == self._signature

    def _read_signature(self) -> object:
        lengths = [*map(len, self._collections), *map(len, self._dictionaries)]
        return self._read_versions(), pack_ids(self._list_items()), lengths

    def _list_items(self) -> list[object]:
        items = gc.get_referents(*self._collections)
        for dictionary in self._dictionaries:
            items += dictionary
            items += dictionary.values()
        return items
