"""Keeps two behaviours of Dask's in-process schedulers for code that has created no `Client`.

There `persist` blocks, so its inputs may be deleted afterwards, and a task can mutate the caller's objects.
"""

import functools
import inspect
import os
import types
from typing import Any

import dask.config

from recell.client.batch import Batch
from recell.client.dask.graph import Node
from recell.client.refs import Ref, RefList
from recell.fingerprint.code_analysis import iterate_code
from recell.fingerprint.modules import is_user_module
from recell.fingerprint.values import serialize_many

_CLIENT_SETTING = "recell.has-client"
_IMMUTABLE_TYPES = (bytes, complex, float, int, str, range, types.NoneType, types.ModuleType, os.PathLike)


def set_has_client(value: bool) -> None:
    dask.config.set({_CLIENT_SETTING: value})


def has_client() -> bool:
    return bool(dask.config.get(_CLIENT_SETTING, False))


def find_mutating_calls(calls: dict[Node, Ref]) -> list[Node]:
    """Return the `calls` of user functions whose only possible effect was to mutate a copy of an object.

    They returned None, wrote no file and used no network, so calling them again in this process is harmless.
    """
    (none_content,) = serialize_many([None])
    nodes = []
    for node, ref in calls.items():
        RefList([ref]).wait()
        batch = ref.column
        if batch.errors:
            break
        if isinstance(batch, Batch) and batch.results[ref.index] == none_content:
            effects = batch.effects.get(ref.index)
            has_effects = (effects and effects.files) or ref.index in batch.volatile_reasons
            if not has_effects and _reaches_mutable_object(node):
                nodes.append(node)
    return nodes


def _reaches_mutable_object(node: Node) -> bool:
    values: list[Any] = [constant.value for constant in node.operation.constants]
    values += [
        item.value
        for operand in node.operands
        if operand.operation.is_data
        for item in operand.operation.constants
    ]
    functions: set[Any] = set()
    has_mutable_object = False
    while values:
        value = values.pop()
        if isinstance(value, functools.partial):
            values += [value.func, *value.args, *value.keywords.values()]
        elif isinstance(value, types.MethodType):
            values += [value.__func__, value.__self__]
        elif inspect.isfunction(value):
            if is_user_module(value.__module__) and value not in functions:
                functions.add(value)
                names = {name for code in iterate_code(value.__code__) for name in code.co_names}
                values += [value.__globals__[name] for name in names if name in value.__globals__]
                values += inspect.getclosurevars(value).nonlocals.values()
        elif not isinstance(value, _IMMUTABLE_TYPES):
            has_mutable_object |= not callable(value)
    return bool(functions) and has_mutable_object
