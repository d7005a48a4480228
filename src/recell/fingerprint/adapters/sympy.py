"""Reducer for SymPy's expressions. They are immutable, so variables that share a symbol are not aliases."""

from typing import Any

from recell.fingerprint.encoder import Encoder
from recell.fingerprint.registry import Reduction, Reference, Sharing, reduce_by_protocol, register_reducer


@register_reducer("sympy.core.basic.Basic", subclasses=True)
def _reduce_expression(expression: Any, encoder: Encoder) -> Reduction | Reference:
    return reduce_by_protocol(expression, Sharing.PRESERVED)
