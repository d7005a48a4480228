"""A task graph that is independent of Dask's classes and keys."""

from dataclasses import dataclass
from typing import Any

from recell.client.dask.costs import Kind, Profile


@dataclass(slots=True, eq=False)
class Constant:
    """An object that the graph embeds: a function, an array, a lazily opened file or a Ref."""

    value: Any


@dataclass(slots=True, eq=False)
class Operation:
    """An encoded expression (expressions.py) with its constants. Many nodes share one.

    If `is_data` it calls nothing, and `profile` describes the functions that it passes to its consumers.
    """

    code: bytes
    constants: tuple[Constant, ...]
    profile: Profile
    is_data: bool


@dataclass(slots=True, eq=False, repr=False)
class Node:
    """One application of `operation`. `key` is Dask's, and appears only in labels.

    `is_block` says that the value is part of an array or dataframe. `size` is its size in bytes, or 0.

    planning.py sets the other fields. To obtain the value a consumer pays `cost` and loads `loaded_size`.
    `is_exact` says that doing so twice gives equal bytes, and `is_saved` that the value is in the store.
    """

    key: Any
    operation: Operation
    operands: tuple["Node", ...]
    kind: Kind
    size: int
    is_block: bool
    cost: int = 0
    loaded_size: int = 0
    is_exact: bool = True
    is_saved: bool = False


@dataclass(slots=True)
class Graph:
    """`nodes` is in depth-first postorder from `outputs`, which depends on no key's name."""

    nodes: list[Node]
    outputs: list[Node]
