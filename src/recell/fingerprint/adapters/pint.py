"""Reducer for pint, which unpickles every quantity into the application's registry."""

import sys
from typing import Any

from recell.fingerprint.encoder import Encoder
from recell.fingerprint.registry import Reduction, Reference, reduce_by_protocol, register_reducer


@register_reducer("pint.util.SharedRegistryObject", subclasses=True)
def _reduce_quantity(quantity: Any, encoder: Encoder) -> Reduction | Reference:
    is_variable = encoder.context.namespace is not None
    if is_variable and quantity._REGISTRY is not sys.modules["pint"].get_application_registry().get():
        raise TypeError("its unit registry was not passed to pint.set_application_registry")
    return reduce_by_protocol(quantity)
