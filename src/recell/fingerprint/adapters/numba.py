"""Reducers for numba, whose own pickles hold a random id and a private copy of the function's globals."""

import uuid
from typing import Any

from recell.fingerprint.encoder import Encoder
from recell.fingerprint.functions import reduce_importable
from recell.fingerprint.modules import find_attribute
from recell.fingerprint.registry import (
    Reduction,
    Reference,
    Sharing,
    Unaliased,
    make_call,
    reduce_immutable,
    register_reducer,
)


@register_reducer(
    "numba.core.dispatcher.Dispatcher",
    "numba.np.ufunc.ufuncbuilder.UFuncDispatcher",
    "numba.np.ufunc.dufunc.DUFunc",
    "numba.np.ufunc.gufunc.GUFunc",
    subclasses=True,
)
def _reduce_compiled_function(function: Any, encoder: Encoder) -> Reduction | Reference:
    if reference := reduce_importable(function, encoder):
        return reference
    state = function._reduce_states()
    if "uuid" in state:
        state["uuid"] = ""
    if not state.get("frozen") and state.get("is_dynamic", True) and "typesigs" in state:
        state["typesigs"] = []  # Each call with new types compiles a signature again.
    return Reduction(restore_compiled_function, (type(function), Unaliased(state)), sharing=Sharing.PRESERVED)


def restore_compiled_function(cls: Any, state: dict[str, Any]) -> Any:
    return cls._rebuild(**state | ({"uuid": str(uuid.uuid4())} if "uuid" in state else {}))


@register_reducer("numba.core.types.abstract.Type", subclasses=True)
def _reduce_type(numba_type: Any, encoder: Encoder) -> Reduction | Reference:
    """The common types go by name, because their state has a serial number and cached properties."""
    if type(numba_type).__name__ == "Array":
        fields = (numba_type.dtype, numba_type.ndim, numba_type.layout, not numba_type.mutable)
        return make_call(type(numba_type), *fields, None, numba_type.aligned)
    reference = Reference("numba.core.types", numba_type.name)
    return reference if find_attribute(*reference) is numba_type else reduce_immutable(numba_type, encoder)
