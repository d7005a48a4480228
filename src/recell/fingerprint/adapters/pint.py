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

# The methods by which user code has changed a registry in this process.
customizing_methods: set[str] = set()


@register_reducer("pint.registry.ApplicationRegistry", "pint.registry.UnitRegistry")
def _reduce_registry(registry: Any, encoder: Encoder) -> Reduction | Reference:
    is_variable = encoder.context.namespace is not None
    # A worker has to import the module that defines the registry's additional units.
    candidates = (
        _SHARED_REGISTRIES if is_variable else (Reference("metpy.units", "units"), *_SHARED_REGISTRIES)
    )
    if customizing_methods and not is_variable:
        raise TypeError(f"workers would lack the effect of {min(customizing_methods)}()")
    references = (item for item in candidates if find_attribute(*item) is registry)
    return next(references, None) or reduce_by_protocol(registry)


@register_reducer("pint.util.SharedRegistryObject", subclasses=True)
def _reduce_quantity(quantity: Any, encoder: Encoder) -> Reduction | Reference:
    is_variable = encoder.context.namespace is not None
    if is_variable and quantity._REGISTRY is not sys.modules["pint"].get_application_registry().get():
        raise TypeError("its unit registry was not passed to pint.set_application_registry")
    return reduce_by_protocol(quantity)
