"""Lists the values that Dask graphs and their user functions hold, to find the paths that they name."""

import functools
import gc
import os
import pathlib
import types
from collections.abc import Iterable
from typing import Any

from recell.client.dask.graph.costs import get_defining_package
from recell.fingerprint.code_analysis import analyze_code
from recell.fingerprint.modules import is_user_module

_CONTAINER_TYPES = (dict, functools.partial, list, set, tuple, types.CellType, types.MethodType)


def list_graph_data(roots: Iterable[Any]) -> list[Any]:
    """Return `roots` and the objects that they hold, directly or through containers and user functions."""
    visited: dict[int, Any] = {}
    level = list(roots)
    while level:
        new = {id(item): item for item in level if id(item) not in visited}
        visited |= new
        level = gc.get_referents(*filter(_is_graph_data, new.values()))
        for item in new.values():
            if type(item) is types.CodeType:
                level += item.co_consts
            elif is_user_function(item):
                names = analyze_code(item.__code__).global_names
                level += [item.__code__, item.__closure__, item.__defaults__, item.__kwdefaults__]
                level += [dict.get(item.__globals__, name) for name in names]
    return list(visited.values())


def is_user_function(value: Any) -> bool:
    return type(value) is types.FunctionType and is_user_module(value.__globals__.get("__name__"))


def select_texts(values: Iterable[Any]) -> set[str]:
    return {os.fspath(item) for item in values if type(item) in (str, pathlib.PosixPath)}


def _is_graph_data(value: object) -> bool:
    """Definitions and the objects of other packages may lead to the whole heap."""
    return (cls := type(value)) in _CONTAINER_TYPES or (
        get_defining_package(cls) in ("dask", "fsspec", "toolz") and not issubclass(cls, type)
    )
