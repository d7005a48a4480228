"""A task graph that is independent of Dask's classes and keys."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import Any, TypeAlias

import msgspec

from recell.client.dask.graph.costs import Kind, Profile, has_only_library_code, is_library_array
from recell.client.dask.graph.expressions import compile_code
from recell.client.dask.layers.packed_layer import UnloadedArray

# A number of blocks on each axis.
Grid: TypeAlias = tuple[int, ...]
# The name of a saved layer, and the indices of a box of its blocks (planning/tiles.py).
Tile: TypeAlias = tuple[Any, ...]


@dataclass(slots=True, eq=False)
class Constant:
    """An object that the graph embeds: a function, an array, a lazily opened file or a Ref."""

    embedded: Any

    @property
    def value(self) -> Any:
        return self.embedded.array if type(self.embedded) is UnloadedArray else self.embedded

    def is_library_array(self) -> bool:
        return type(self.embedded) is UnloadedArray or is_library_array(self.embedded)


@dataclass(slots=True, eq=False)
class Operation:
    """An encoded expression (expressions.py) with its constants. Many nodes share one.

    If `is_data` it calls nothing, and `profile` describes the functions that it passes to its consumers.
    """

    code: bytes
    constants: tuple[Constant, ...]
    profile: Profile
    is_data: bool


class Node(msgspec.Struct, eq=False):
    """One application of `operation`. `key` is Dask's, and appears only in labels.

    `is_block` says that the value is part of an array or dataframe. `size` is its size in bytes, or 0.
    `container` is the value of a data node whose operation would build copies of its lists and dicts.
    `is_variable` says that the value is a block of a lazy variable from an earlier cell. A PERSISTED node
    `is_library_step` if it stands for the saved result of one.
    A node that `is_legacy` is planned exactly as release 0.3.0 did, so that its tasks are those of a bundle
    whose inputs are absent (journal/bugs/wrong-entries-of-earlier-releases.md). If such a node is saved only
    for its several uses, it `is_recomputable` if it was exact before.

    planning.py sets the other fields. To obtain the value a consumer pays `cost` and loads `loaded_size`,
    which is in `fetch_count` saved results, or 0 if any of it is read from a file.
    `is_exact` says that doing so twice gives equal bytes, and `is_saved` that the value is in the store,
    at the price of `task_cost`. Tasks whose roots have one `level` (grouping.py) are independent.
    `is_always_saved` says that the choice did not depend on how many steps of this graph use the node.
    A saved value that `is_transient` has a task too, but stays on its worker. One that `is_large` is not much
    smaller than the data that it is computed from, and one that `is_shared` is transient for several uses.
    `source_size` estimates that data too. Unlike `loaded_size`, it counts operands of one shape only once.
    `read_size` is the part of it that comes from files, also by way of transient values.
    `work_cost` is the part of `cost` that is neither reading nor fetching.
    A value `follows_transient` if no stored value or mask separates it from a transient one.
    It `follows_stored` if it or an ancestor is in the store, other than as the operand of a comparison.
    A block of a variable with a `task_tile` shares a task with the others of that tile (variables.py).
    `tile` has most of the saved bytes that a consumer loads. A saved partial result with a `pack_tile` shares
    a task with the others of that tile that its consumer needs. Its `pack_depth` exceeds that of each such
    result that it is computed from.
    """

    key: Any
    operation: Operation
    operands: tuple["Node", ...]
    kind: Kind
    size: int
    is_block: bool
    cost: int = 0
    loaded_size: int = 0
    fetch_count: int = 0
    is_exact: bool = True
    is_saved: bool = False
    is_always_saved: bool = False
    task_cost: int = 0
    level: int = 0
    container: Any = None
    tile: Tile | None = None
    pack_tile: Tile | None = None
    pack_depth: int = 0
    is_transient: bool = False
    is_large: bool = False
    is_shared: bool = False
    source_size: int = 0
    read_size: int = 0
    is_variable: bool = False
    is_library_step: bool = False
    work_cost: int = 0
    follows_transient: bool = False
    follows_stored: bool = False
    task_tile: Tile | None = None
    is_legacy: bool = False
    is_recomputable: bool = False

    def __repr__(self) -> str:
        return f"<Node {self.key!r}>"


@dataclass(slots=True)
class Graph:
    """`nodes` is in depth-first postorder from `outputs`, which depends on no key's name.

    `is_threaded` says that Dask would use threads by default, as it does for every collection but a bag.
    `grids` has the layers of arrays, by name.
    `local_values` has the nodes that this process has already evaluated. `saved_results` has the Ref of each
    node that stands for a block of a summary. `loaded_values` has task results that were fetched early.
    """

    nodes: list[Node]
    outputs: list[Node]
    is_threaded: bool
    grids: dict[Any, Grid]
    local_values: dict[Node, Any] = field(default_factory=dict)
    saved_results: dict[Node, Any] = field(default_factory=dict)
    loaded_values: dict[Node, Any] = field(default_factory=dict)


def list_read_constants(nodes: Iterable[Node]) -> list[Any]:
    """Return the distinct objects that the READ steps among `nodes` use, which include their arrays."""
    reads = [item for node in nodes if node.kind is Kind.READ for item in (node, *node.operands)]
    constants = dict.fromkeys(constant for node in reads for constant in node.operation.constants)
    return [constant.value for constant in constants]


def is_library_call(node: Node) -> bool:
    """Return whether the OPAQUE `node` calls no user code, also through its literal operands."""
    operations = [node.operation, *(operand.operation for operand in node.operands if not operand.kind)]
    return has_only_library_code(constant.embedded for item in operations for constant in item.constants)


def evaluate_node(node: Node, *first_operands: Any) -> Any:
    """Return the value of `node`, whose operands after `first_operands` are literals."""
    constants = [constant.value for constant in node.operation.constants]
    operands = [*first_operands, *map(evaluate_node, node.operands[len(first_operands) :])]
    return compile_code(node.operation.code)(constants, operands)


def collect_unsaved_nodes(outputs: Sequence[Node], given: Iterable[Node]) -> tuple[list[Node], list[Node]]:
    """Return `outputs` with their unsaved ancestors in postorder, and the saved or `given` nodes they use."""
    boundary = list(given)
    visited = {*boundary, *outputs}
    nodes = []
    for output in outputs:
        stack = [(output, iter(output.operands))]
        while stack:
            for operand in stack[-1][1]:
                if operand not in visited:
                    visited.add(operand)
                    if not operand.is_saved:
                        stack.append((operand, iter(operand.operands)))
                        break
                    boundary.append(operand)
            else:
                nodes.append(stack.pop()[0])
    return nodes, boundary
