"""Reducer for shapely's geometries. Their own pickle is WKB, which has no precision grid."""

from typing import Any

import shapely

from recell.fingerprint.encoder import Encoder
from recell.fingerprint.registry import Reduction, Reference, Sharing, reduce_by_protocol, register_reducer


@register_reducer(shapely.Geometry, subclasses=True)
def _reduce_geometry(geometry: Any, encoder: Encoder) -> Reduction | Reference:
    if not (grid_size := float(shapely.get_precision(geometry))):
        return reduce_by_protocol(geometry)
    arguments = (reduce_by_protocol(geometry, Sharing.IGNORED), grid_size, "pointwise")
    return Reduction(shapely.set_precision, arguments)
