"""Compares dicts with their earlier contents without visiting the entries of unmodified ones."""

import ctypes
import gc
import sys
from collections.abc import Iterable, Mapping
from typing import Any

# Serializing an instance adds the first to its class, and a warning adds the second to its module.
_CACHE_NAMES = (
    "__slotnames__",
    "__warningregistry__",
    "__pc",
    "__pac",
)  # The last are pyarrow's lazy imports.
# `ma_version_tag` of PEP 509 follows the object header and `ma_used`. Python 3.14 removed it.
_VERSION_OFFSET = object.__basicsize__ + ctypes.sizeof(ctypes.c_ssize_t)


def _drop_caches(mapping: dict[Any, Any]) -> dict[Any, Any]:
    return {name: value for name, value in mapping.items() if name not in _CACHE_NAMES}


def _locate_version(mapping: dict[Any, Any]) -> ctypes.c_uint64:
    return ctypes.c_uint64.from_address(id(mapping) + _VERSION_OFFSET)


def _probe_versions() -> bool:
    """Return whether replacing a value changes a dict's version in this interpreter."""
    if sys.implementation.name != "cpython":
        return False
    mapping = {"key": 0}
    version = _locate_version(mapping).value
    mapping["key"] = 1
    return _locate_version(mapping).value != version


_HAS_VERSIONS = _probe_versions()


class DictSnapshot:
    """Shallow copies of the namespaces of modules, classes or functions. Instance dicts are not supported."""

    def __init__(self, namespaces: Iterable[Mapping[Any, Any]]) -> None:
        # The only referent of a class's mapping proxy is its dict.
        self._dicts = [item if isinstance(item, dict) else gc.get_referents(item)[0] for item in namespaces]
        self._copies = list(map(dict, self._dicts))
        self._version_fields = list(map(_locate_version, self._dicts)) if _HAS_VERSIONS else []
        self._versions = b"".join(self._version_fields)

    def has_changed(self) -> bool:
        versions = b"".join(self._version_fields)
        if _HAS_VERSIONS and versions == self._versions:
            return False
        if self._dicts != self._copies:
            if list(map(_drop_caches, self._dicts)) != list(map(_drop_caches, self._copies)):
                return True
            self._copies = list(map(dict, self._dicts))
        self._versions = versions
        return False
