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
    """An encoded expression (expressions.py) with its constants. Many nodes share one."""

    code: bytes
    constants: tuple[Constant, ...]
    profile: Profile


@dataclass(slots=True, eq=False, repr=False)
class Node:
    """One application of `operation`. `key` is Dask's, and appears only in labels.

    `size` is the estimated size of the result in bytes, or 0 if it is not known to be an array. The other
    fields belong to planning.py: `cost` is what a consumer pays to obtain the value, `is_exact` says that
    obtaining it twice gives equal bytes, and `is_saved` that consumers read it from the store.
    """

    key: Any
    operation: Operation
    operands: tuple["Node", ...]
    kind: Kind
    size: int
    cost: int = 0
    is_exact: bool = True
    is_saved: bool = False


@dataclass(slots=True)
class Graph:
    """`nodes` is in depth-first postorder from `outputs`, which depends on no key's name."""

    nodes: list[Node]
    outputs: list[Node]
