"""Reducer for pint, which unpickles every quantity into the application's registry."""

import sys
from typing import Any

from recell.fingerprint.encoder import Encoder
from recell.fingerprint.modules import find_attribute
from recell.fingerprint.registry import Reduction, Reference, reduce_by_protocol, register_reducer

_SHARED_REGISTRIES = (
    Reference("pint", "application_registry"),
    Reference("cf_xarray.units", "units"),
    Reference("xclim.core.units", "units"),
)


@register_reducer("pint.registry.ApplicationRegistry", "pint.registry.UnitRegistry")
def _reduce_registry(registry: Any, encoder: Encoder) -> Reduction | Reference:
    references = (item for item in _SHARED_REGISTRIES if find_attribute(*item) is registry)
    is_variable = encoder.context.namespace is not None
    return (next(references, None) if is_variable else None) or reduce_by_protocol(registry)


@register_reducer("pint.util.SharedRegistryObject", subclasses=True)
def _reduce_quantity(quantity: Any, encoder: Encoder) -> Reduction | Reference:
    is_variable = encoder.context.namespace is not None
    if is_variable and quantity._REGISTRY is not sys.modules["pint"].get_application_registry().get():
        raise TypeError("its unit registry was not passed to pint.set_application_registry")
    return reduce_by_protocol(quantity)
