"""Reducer for cartopy's projections, without the attributes that are computed on first use."""

from typing import Any

from recell.fingerprint.encoder import Encoder
from recell.fingerprint.registry import Reduction, Reference, reduce_by_protocol, register_reducer

# Loading derives `input` again, in another form.
_CACHED_ATTRIBUTES = ("_ccw_boundary", "_cw_boundary", "_domain", "input")


@register_reducer("cartopy.crs.Projection", subclasses=True)
def _reduce_projection(projection: Any, encoder: Encoder) -> Reduction | Reference:
    reduction = reduce_by_protocol(projection)
    if not isinstance(reduction, Reduction) or type(reduction.state) is not dict:
        return reduction
    state = {name: value for name, value in sorted(reduction.state.items()) if name not in _CACHED_ATTRIBUTES}
    return reduction._replace(state=state)
