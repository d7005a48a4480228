"""Reducer for the results and data of statsmodels, without the statistics that they cache on first use."""

import contextlib
import copy
import sys
import warnings
from typing import Any

import numpy

from recell.fingerprint.atoms import is_flat
from recell.fingerprint.encoder import Encoder
from recell.fingerprint.registry import Reduction, Reference, reduce_by_protocol, register_reducer
from recell.fingerprint.values import hash_value
from recell.formats.errors import SerializationError

# The digest of an object without its cache, and an attribute -> the digest of the value that it computes.
_derived_digests: dict[tuple[bytes, str], bytes] = {}
_active_ids: set[int] = set()


@register_reducer("statsmodels.base.model.Results", "statsmodels.base.data.ModelData", subclasses=True)
def _reduce_caching_object(owner: Any, encoder: Encoder) -> Reduction | Reference:
    """An entry is left out if nothing else can mutate it, and computing it again gives an equal value."""
    reduction, cache = reduce_by_protocol(owner), vars(owner).get("_cache")
    if not (cache and isinstance(reduction, Reduction) and type(reduction.state) is dict):
        return reduction
    is_copy = encoder.context.namespace is None
    names = [name for name in cache if _is_data(cache[name]) and (is_copy or _is_private(cache, name))]
    digests = {}
    if id(owner) not in _active_ids:  # Otherwise `owner` references itself, and is being hashed.
        _active_ids.add(id(owner))
        try:
            with contextlib.suppress(SerializationError):
                digests = _hash_derived_values(owner, names)
        finally:
            _active_ids.remove(id(owner))
    derived_names = {name for name, digest in digests.items() if digest == hash_value(cache[name])}
    kept = {name: cache[name] for name in sorted(cache.keys() - derived_names)}
    return reduction._replace(state=reduction.state | {"_cache": kept})


def _is_data(value: Any) -> bool:
    if isinstance(value, numpy.ndarray | numpy.generic):
        return not value.dtype.hasobject
    return is_flat(value if type(value) is list else [value])


def _is_private(cache: dict[str, Any], name: str) -> bool:
    """Return whether `cache[name]` is immutable, or can be reached only through `cache`."""
    if isinstance(cache[name], numpy.generic) or is_flat([cache[name]]):
        return True
    probe: dict[str, list[None]] = {name: []}
    if sys.getrefcount(cache[name]) > sys.getrefcount(probe[name]):
        return False
    return getattr(cache[name], "base", None) is None


def _hash_derived_values(owner: Any, names: list[str]) -> dict[str, bytes]:
    """Return the digests of the attributes `names` of a copy of `owner` with an empty cache."""
    (bare := copy.copy(owner))._cache = {}
    digest = hash_value(bare)
    if missing_names := [name for name in names if (digest, name) not in _derived_digests]:
        bare = copy.deepcopy(bare)  # Computing a statistic may update the model.
        for name in missing_names:
            try:
                with warnings.catch_warnings(action="ignore"):
                    _derived_digests[digest, name] = hash_value(getattr(bare, name))
            except Exception:  # As after `remove_data`, which leaves only the cached value.
                _derived_digests[digest, name] = b""
    return {name: _derived_digests[digest, name] for name in names}
