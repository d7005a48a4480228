"""Reducer for cartopy's projections, without the attributes that are computed on first use."""

import sys
from typing import Any

from recell.fingerprint.encoder import Encoder
from recell.fingerprint.registry import (
    Reduction,
    Reference,
    reduce_by_protocol,
    reduce_with_state,
    register_reducer,
)

# Loading derives `input` again, in another form.
_CACHED_ATTRIBUTES = ("_ccw_boundary", "_cw_boundary", "_domain", "input")


@register_reducer("cartopy.crs.Projection", subclasses=True)
def _reduce_projection(projection: Any, encoder: Encoder) -> Reduction | Reference:
    if type(projection).__reduce__ is not sys.modules["cartopy.crs"].CRS.__reduce__:
        return reduce_by_protocol(projection)
    items = sorted(projection.__getstate__().items())
    return reduce_with_state(
        projection, {name: value for name, value in items if name not in _CACHED_ATTRIBUTES}
    )
