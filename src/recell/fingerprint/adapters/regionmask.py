"""Reducer for regionmask's regions, without the attributes that are computed on first use."""

from typing import Any

from recell.fingerprint.encoder import Encoder
from recell.fingerprint.registry import Reduction, reduce_with_state, register_reducer


@register_reducer("regionmask.core.regions._OneRegion")
def _reduce_region(region: Any, encoder: Encoder) -> Reduction:
    return reduce_with_state(region, vars(region) | dict.fromkeys(("_bounds", "_centroid")))
