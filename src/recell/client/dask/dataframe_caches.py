"""Discards what dask.dataframe has learned from files, so that each cell reads what its results depend on.

Dask keeps divisions, partition sizes and Parquet statistics, and prunes the files of later graphs with them.
"""

import functools
import sys

_CACHE_NAMES = {
    "dask.dataframe.dask_expr._repartition": ("mem_usages_lru",),
    "dask.dataframe.dask_expr._shuffle": ("divisions_lru",),
    "dask.dataframe.dask_expr.io.parquet": ("_STATS_CACHE", "_cached_plan"),
}
# A saved expression has these too (internals.py).
_KEPT_PROPERTY_NAMES = frozenset({"_meta", "_name", "deterministic_token"})


def clear_dataframe_caches() -> None:
    """Leave each live expression as loading it would."""
    pairs = ((sys.modules.get(module), name) for module, names in _CACHE_NAMES.items() for name in names)
    if not (caches := [cache for module, name in pairs if (cache := getattr(module, name, None))]):
        return
    for cache in caches:
        cache.clear()
    for cls in (classes := [sys.modules["dask._expr"].Expr]):
        classes += cls.__subclasses__()
        for expression in list(vars(cls).get("_instances", {}).values()):
            for name in vars(expression).keys() - _KEPT_PROPERTY_NAMES:
                if isinstance(getattr(type(expression), name, None), functools.cached_property):  # noqa: TID251
                    del vars(expression)[name]
