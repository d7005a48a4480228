"""Saves a geopandas array by geometry where its own pickle, WKB, would lose a ring or a precision grid."""

from typing import Any

import shapely
from geopandas.array import GeometryArray, from_shapely

from recell.fingerprint.adapters.pandas import array_reducers


def _reduce_geometry_array(array: Any) -> Any:
    geometries = array._data
    is_ring = shapely.get_type_id(geometries) == shapely.GeometryType.LINEARRING
    if is_ring.any() or (shapely.get_precision(geometries) > 0).any():
        return from_shapely, (tuple(geometries), array.crs)
    return array.__reduce_ex__(5)


array_reducers[GeometryArray] = _reduce_geometry_array
