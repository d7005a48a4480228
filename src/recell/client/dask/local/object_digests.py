"""Digests of live objects that change when a call mutates them, but not when it only fills their caches."""

import sys
from typing import Any

from recell.fingerprint.context import EncodingContext
from recell.fingerprint.encoder import Encoder
from recell.fingerprint.objects import encode_value, reduce_object
from recell.fingerprint.registry import Reduction, Reference, Sharing, make_call
from recell.fingerprint.values import hash_value
from recell.formats.digest import Digest
from recell.formats.errors import SerializationError
from recell.tracing.scope import suspend_tracing


class ObjectInspector:
    """Only digests from one inspector are comparable."""

    def __init__(self) -> None:
        # By id, each xarray variable that was still in its file when it was first seen, with its lazy array.
        self._lazy_variables: dict[int, tuple[Any, Any]] = {}

    def inspect_value(self, value: Any) -> tuple[Digest, dict[int, Any]]:
        """Return the digest of `value`, and its mutable objects by id."""
        context = EncodingContext(is_digest_only=True, omits_file_states=True)
        with suspend_tracing():
            encoder = encode_value(value, context, self._create_encoder, self._create_encoder)
        return encoder.compute_digest(), encoder.findings.objects

    def _create_encoder(self, context: EncodingContext) -> Encoder:
        return Encoder(self._reduce_object, context)

    def _reduce_object(self, value: Any, encoder: Encoder) -> Reduction | Reference:
        """An unserializable object, such as a lock in a local module, counts by its id and attributes."""
        match type(value).__module__, type(value).__name__:
            case "numpy", "vectorize":
                return make_call(tuple, value.pyfunc)
            case "xarray.core.dataset", "Dataset":
                fields = (dict(value.variables), sorted(map(str, value.coords)), value.attrs, value.encoding)
                return Reduction(tuple, fields, sharing=Sharing.ALIASED)
            case "xarray.core.dataarray", "DataArray":
                coordinates = dict(value.coords.variables)
                return Reduction(tuple, (value.variable, coordinates, value.name), sharing=Sharing.ALIASED)
            case "xarray.core.variable", "Variable":
                fields = (self._describe_data(value), value.dims, value.attrs, value.encoding)
                return Reduction(tuple, fields, sharing=Sharing.ALIASED)
        try:
            return reduce_object(value, encoder)
        except SerializationError:
            return Reduction(int, (id(value),), getattr(value, "__dict__", None))

    def _describe_data(self, variable: Any) -> Any:
        """Return the lazy array of `variable` for as long as its data equals that of the file."""
        data = variable._data
        if type(data).__name__ == "MemoryCachedArray" and not variable._in_memory:
            self._lazy_variables[id(variable)] = variable, data.array
            return data.array
        if id(variable) not in self._lazy_variables or not variable._in_memory:
            return data
        _, source = self._lazy_variables[id(variable)]
        return (
            source
            if hash_value(sys.modules["numpy"].asarray(source)) == hash_value(variable.values)
            else data
        )
