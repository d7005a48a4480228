"""Reads the tasks of Dask graphs as operations.

High-level graphs are read before optimization, and fused subgraphs are expanded, because fusion would join
an edited step to the costly steps upstream of it. Blockwise layers are translated once per layer, and never
materialized.
"""

import math
import operator
from collections.abc import Callable, Mapping, Sequence
from typing import Any, Protocol, TypeAlias

import msgspec
from dask._task_spec import (
    Alias,
    DataNode,
    GraphNode,
    List,
    Task,
    TaskRef,
    Tuple,
    _execute_subgraph,
    convert_legacy_task,
    parse_input,
)
from dask.blockwise import Blockwise, blockwise_token
from dask.highlevelgraph import HighLevelGraph, MaterializedLayer

from recell.client.dask.graph import costs
from recell.client.dask.graph.costs import Kind
from recell.client.dask.graph.expressions import (
    CALL,
    LIST,
    OPERAND,
    TUPLE,
    Expression,
    encode_literal,
    is_mutable_literal,
)
from recell.client.dask.graph.layer_templates import LayerTemplate, compute_signature, find_key_patterns
from recell.client.dask.graph.loaded_steps import refuse_unchecked_step, refuses_marks, remove_marks
from recell.client.dask.graph.nodes import Constant, Grid, Node, Operation
from recell.client.dask.graph.portable_paths import is_local_file_system, make_part_portable
from recell.client.dask.graph_data import inspect_segment
from recell.client.dask.internals import DaskKey, PersistedTask
from recell.client.dask.layers.packing import find_packed_layer, load_for_translation
from recell.client.dask.layers.segments import InnerLayers, SavedLayer
from recell.client.dask.layers.writer import get_key_name
from recell.fingerprint.open_handles import has_replaced_files
from recell.tracing.scope import suspend_tracing

# An operation and the keys of its operands. An alias has no operation and one key.
Definition: TypeAlias = tuple[Operation | None, Sequence[DaskKey]]

try:
    from dask._expr import HLGExpr, ProhibitReuse, _HLGExprSequence
except ImportError:  # Before 2025.4, a scheduler receives the optimized graph. Nothing is an instance of ().
    HLGExpr = _HLGExprSequence = ()  # type: ignore[assignment, misc]

_ABSENT = object()
_SLICING_MODULES = ("dask.array._shuffle", "dask.array.chunk")
_get_bounds = operator.attrgetter("start", "stop", "step")


def _encode_task(
    task: Any, constants: list[Any], keys: dict[DaskKey, int], add_container: Callable[[Any], DaskKey] | None
) -> Expression:
    """Return the expression of a task or argument, adding to `constants` and to the operand `keys`.

    With `add_container`, each list or dict becomes an operand, whose key that function returns.
    """
    task = remove_marks(task)
    task_type = type(task)
    if task_type is Alias:
        return [OPERAND, keys.setdefault(task.target, len(keys))]
    if isinstance(task, TaskRef):
        return [OPERAND, keys.setdefault(task.key, len(keys))]
    if not isinstance(task, Task):
        value = task({}) if isinstance(task, GraphNode) else task
        if add_container and is_mutable_literal(value):
            return [OPERAND, keys.setdefault(add_container(value), len(keys))]
        return encode_literal(value, constants)
    function: Any = task.func
    is_local_read = type(function).__name__ == "ParquetFunctionWrapper" and is_local_file_system(function.fs)
    task_arguments = map(make_part_portable, task.args) if is_local_read else task.args
    arguments = [_encode_task(argument, constants, keys, add_container) for argument in task_arguments]
    if task_type is List or task_type is Tuple:
        return [LIST if task_type is List else TUPLE, *arguments]
    keywords = {
        name: _encode_task(argument, constants, keys, add_container) for name, argument in task.kwargs.items()
    }
    return [CALL, encode_literal(task.func, constants), arguments, keywords]


def _summarize_slice(task: Any) -> tuple[Any, ...] | None:
    """Return a value that determines the operation of `task`, if it only slices a block.

    Such tasks are most of the graph of a `groupby`, and this is faster than encoding them.
    """
    if getattr(task.func, "__module__", None) not in _SLICING_MODULES or len(task.args) != 2 or task.kwargs:
        return None
    block, index = task.args
    if type(block) is not TaskRef:
        return None
    if type(index) is TaskRef:
        return (task.func, None) if index.key != block.key else None
    if type(index) is not tuple or set(map(type, index)) != {slice}:
        return None
    return task.func, *map(_get_bounds, index)


def _collect_leaves(argument: Any, leaves: list[Any]) -> tuple[Any, ...] | None:
    """Append the items of the nested lists `argument` to `leaves`, and return the nesting."""
    if type(argument) is list and argument:
        return tuple([_collect_leaves(item, leaves) for item in argument])
    leaves.append(argument)
    return None


def _reads_files(expression: Any) -> bool:
    steps = [
        inner
        for step in expression.walk()
        for inner in (step.exprs if type(step).__name__ == "Fused" else [step])
    ]
    return any(step._name.startswith(("read_parquet", "read-csv")) for step in steps)


def _estimate_block_size(layer: Any) -> int:
    """Return the size in bytes of the largest block of `layer`, or 0 if it is not an array's layer."""
    annotations = layer.collection_annotations or {}
    if "chunksize" not in annotations:
        return 0
    shape = annotations["chunksize"]
    if isinstance(layer, Blockwise) and layer.task.kwargs.get("keepdims") is True:
        # The first layer of a reduction is annotated with the shape of its input.
        axes = layer.task.kwargs.get("axis")
        if isinstance(axes, tuple):
            shape = [length for axis, length in enumerate(shape) if axis not in axes]
    size = math.prod(shape) * annotations["dtype"].itemsize
    return costs.UNKNOWN_SIZE if math.isnan(size) else max(int(size), 1)


def _estimate_grid(layer: Any) -> Grid:
    """Return the grid of `layer` as if its blocks were equal, or () if it is unknown or has one block."""
    annotations = layer.collection_annotations or {}
    pairs = zip(annotations.get("shape", ()), annotations.get("chunksize", ()), strict=False)
    counts = [length / (block_length or 1) for length, block_length in pairs]
    return tuple(map(math.ceil, counts)) if math.prod(counts) > 1 else ()


def _add_argument(tasks: dict[DaskKey, Any], key: DaskKey, argument: Any) -> DaskKey:
    """Define `key` as a task's `argument`, and return it."""
    if isinstance(argument, TaskRef):
        argument = Alias(key, argument.key)
    tasks[key] = argument if isinstance(argument, GraphNode) else DataNode(key, argument)
    return key


class WriteFreeGraph(dict[DaskKey, Any]):
    """A graph whose builder guarantees that none of its steps stores blocks in the result of another."""


class BlockProvider(Protocol):
    """The keys whose values are already saved (summaries/)."""

    def __contains__(self, key: DaskKey, /) -> bool: ...

    def create_node(self, key: DaskKey, /) -> Node | None: ...


class GraphSource:
    """The definitions of the keys of `graph`, an expression or a mapping, translated on demand.

    A packed layer is not read until one of its keys is needed. `high_level_graphs` are those of `graph`.
    The caller sets `variable_names` to the layers that are arrays of the notebook's variables, or else
    `is_legacy` (see Node).
    """

    def __init__(self, graph: Any) -> None:
        self.saved_blocks: BlockProvider | None = None
        self.variable_names: set[str] = set()
        self.is_legacy = False
        self.may_write = not isinstance(graph, WriteFreeGraph)
        self.high_level_graphs: list[HighLevelGraph] = []
        self._unread_layers: dict[Any, Any] = {}
        self._inner_layers: dict[str, InnerLayers] = {}
        # The packed form of a layer names the path of a file, and its live form has the handle.
        with suspend_tracing():
            self._needs_live_layers = has_replaced_files()
        self.is_threaded = True
        self.grids: dict[Any, Grid] = {}
        self.annotations: dict[Any, Mapping[str, Any]] = {}  # Of the layers that have been read.
        self.containers: dict[DaskKey, Any] = {}
        self._tasks: dict[DaskKey, Any] = {}
        self._blockwise_layers: dict[str, Blockwise] = {}
        self._blockwise_definers: dict[str, Callable[[DaskKey], Definition]] = {}
        self._index_ranges: dict[str, list[range]] = {}
        self._block_sizes: dict[str, int] = {}
        self._default_size = 0
        self._constants: dict[int, Constant] = {}
        self._slice_operations: dict[tuple[Any, ...], Operation] = {}
        self._tree_operations: dict[tuple[Any, ...], Operation] = {}
        self._operations: dict[tuple[Any, ...], Operation] = {}
        self._templates: dict[tuple[Any, ...], LayerTemplate | None] = {}
        self._copied_definitions: dict[DaskKey, Definition] = {}
        self._add_graph(graph)

    def _add_graph(self, graph: Any) -> None:
        if isinstance(graph, _HLGExprSequence):
            for operand in graph.operands:
                self._add_graph(operand)
        elif isinstance(graph, HLGExpr):
            self.is_threaded &= getattr(graph.low_level_optimizer, "__module__", "") != "dask.bag.core"
            self._add_graph(graph.hlg)
        elif isinstance(graph, HighLevelGraph):
            self.high_level_graphs.append(graph)
            for name, layer in graph.layers.items():
                if type(layer) is InnerLayers:
                    self._inner_layers[name] = layer
                elif type(layer) is SavedLayer or find_packed_layer(layer):
                    self._unread_layers[name] = layer
                else:
                    self._add_layer(name, layer)
        elif isinstance(graph, Mapping):
            self._tasks.update(graph)
        else:
            self._tasks.update(graph.__dask_graph__())
            self._default_size = costs.UNKNOWN_SIZE
            self._reseed_quantile_samples(graph)

    def _reseed_quantile_samples(self, expression: Any) -> None:
        """Dask seeds the sampling for `set_index` from a token of the input files' paths and times."""
        for step in expression.walk():
            if type(step).__name__ == "RepartitionQuantiles" and _reads_files(step):
                for index in range(step.frame.npartitions):
                    if type(task := self._tasks.get((step._name, 1, index))) is tuple:
                        self._tasks[step._name, 1, index] = (*task[:-1], index)

    def _read_layer(self, name: Any) -> None:
        """Add the tasks of the unread layer `name`, and make known the layers whose keys they may use."""
        layer = self._unread_layers.pop(name)
        packed = find_packed_layer(layer)
        assert packed is not None
        dependencies = layer.record.dependencies if type(layer) is SavedLayer else packed.dependencies
        if type(layer) is SavedLayer and refuses_marks.get() and name in inspect_segment(layer.segment):
            refuse_unchecked_step()
        is_plain = type(layer) is SavedLayer and not (
            self._needs_live_layers or layer.segment.index.name_suffix
        )
        signature = compute_signature(packed) if is_plain else None
        if signature and (template := self._templates.get(signature)):
            self._copy_template(template, packed.names)
        else:
            is_live = self._needs_live_layers and type(layer) is not SavedLayer
            self._add_layer(name, loaded_layer := layer if is_live else load_for_translation(layer))
            if signature and signature not in self._templates:
                self._templates[signature] = self._create_template(loaded_layer, packed.names)
        if not all(item in self._unread_layers or item in self._block_sizes for item in dependencies):
            self._list_inner_layers()
        for dependency in dependencies if packed.has_foreign_keys else ():
            if dependency in self._unread_layers:
                self._read_layer(dependency)

    def _create_template(self, layer: Any, names: list[str]) -> LayerTemplate | None:
        """Return the template of the added one-task `layer`, unless its translation uses other layers."""
        if names[0] in self._blockwise_layers and not layer.output_blocks:
            key: DaskKey = (names[0], *[0] * len(layer.output_indices))
        elif type(layer) is MaterializedLayer and type(self._tasks[key := next(iter(layer))]) is Task:
            if self._tasks[key].func is _execute_subgraph:
                return None
        else:
            return None
        operation, operand_keys = self.define_key(key)
        # A blockwise layer reaches an argument without indices through an alias.
        targets = [
            task.target if type(item) is object and type(task := self._tasks[item]) is Alias else item
            for item in operand_keys
        ]
        patterns = find_key_patterns([key, *targets], names)
        if operation is None or operation.is_data or not patterns or patterns[0][0]:
            return None
        grid = self.grids.get(names[0], ())
        return LayerTemplate(operation, patterns, self._block_sizes[names[0]], grid, layer.annotations)

    def _copy_template(self, template: LayerTemplate, names: list[str]) -> None:
        key, *operand_keys = template.create_keys(names)
        self._copied_definitions[key] = template.operation, operand_keys
        self._block_sizes[names[0]] = template.block_size
        if template.annotations:
            self.annotations[names[0]] = template.annotations
        if template.grid:
            self.grids[names[0]] = template.grid

    def _list_inner_layers(self) -> None:
        while self._inner_layers:
            for name, layer in self._inner_layers.popitem()[1].list_layers().items():
                if name not in self._block_sizes:
                    self._unread_layers.setdefault(name, layer)

    def _read_defining_layer(self, key: DaskKey) -> None:
        """Read the layer that `key` is named after, or else every layer."""
        if get_key_name(key) not in self._unread_layers:
            self._list_inner_layers()
        if not self._unread_layers:
            raise KeyError(f"{key!r} is not a key in the Dask graph")
        for name in (
            [get_key_name(key)] if get_key_name(key) in self._unread_layers else list(self._unread_layers)
        ):
            if name in self._unread_layers:
                self._read_layer(name)

    def _add_layer(self, name: str, layer: Any) -> None:
        self._block_sizes[name] = _estimate_block_size(layer)
        if layer.annotations:
            self.annotations[name] = layer.annotations
        if grid := _estimate_grid(layer):
            self.grids[name] = grid
        if type(layer) is Blockwise and all(
            indices is None or set(indices) <= set(layer.output_indices) for _, indices in layer.indices
        ):
            self._blockwise_layers[layer.output] = layer
        else:
            self._tasks.update(layer.mapping.items() if type(layer) is MaterializedLayer else layer)

    def __contains__(self, key: object) -> bool:
        if key in self._tasks or key in self._copied_definitions:
            return True
        if (name := get_key_name(key)) in self._unread_layers:
            if self.saved_blocks and key in self.saved_blocks:
                return True
            self._read_layer(name)
            return key in self
        if name not in self._blockwise_layers or type(key) is not tuple:
            return False
        if (ranges := self._index_ranges.get(name)) is None:
            layer = self._blockwise_layers[name]
            ranges = self._index_ranges[name] = [range(layer.dims[index]) for index in layer.output_indices]
        return len(key) == len(ranges) + 1 and all(map(range.__contains__, ranges, key[1:]))

    def define_key(self, key: DaskKey) -> Definition:
        task = self._tasks.get(key, _ABSENT)
        if type(task) is Task and (signature := _summarize_slice(task)):
            if signature not in self._slice_operations:
                self._slice_operations[signature] = self._translate_task(task)[0]
            return self._slice_operations[signature], [
                item.key for item in task.args if type(item) is TaskRef
            ]
        if task is not _ABSENT:
            return (self._define_task if isinstance(task, GraphNode) else self._define_legacy_task)(key, task)
        if definition := self._copied_definitions.get(key):
            return definition
        name = key[0] if type(key) is tuple and key else None
        if name not in self._blockwise_definers:
            if name not in self._blockwise_layers:
                self._read_defining_layer(key)
                return self.define_key(key)
            self._blockwise_definers[name] = self._translate_blockwise(self._blockwise_layers[name])
        return self._blockwise_definers[name](key)

    def _define_legacy_task(self, key: DaskKey, task: Any) -> Definition:
        """The tasks of a reduction's tree call a function on nested lists of keys.

        The function and the nesting determine their operation, so only the first of them is converted.
        """
        signature = None
        leaves: list[Any] = []
        if type(task) is tuple and len(task) == 2 and type(task[1]) is list and callable(task[0]):
            nesting = _collect_leaves(task[1], leaves)
            if self._are_distinct_block_keys(leaves):
                signature = id(task[0]), nesting  # The operation keeps the function alive.
                if signature in self._tree_operations:
                    return self._tree_operations[signature], leaves
        operation, keys = self._define_task(key, convert_legacy_task(key, task, self))
        if signature and operation:
            self._tree_operations[signature] = operation
        return operation, keys

    def _are_distinct_block_keys(self, items: list[Any]) -> bool:
        try:
            for item in items:
                if not (type(item) is tuple and item and type(item[0]) is str and item in self):
                    return False
        except TypeError:  # An unhashable tuple is a literal.
            return False
        return len(set(items)) == len(items)

    def _define_task(self, key: DaskKey, task: Any) -> Definition:
        # Dask wraps each task of a collection that is passed to a delayed function.
        while (
            type(task := remove_marks(task)) is Task
            and task.func is ProhibitReuse._identity
            and isinstance(task.args[0], GraphNode)
        ):
            task = task.args[0]
        if isinstance(task, Alias):
            if task.target != key:
                return None, [task.target]
            task = DataNode(key, key)
        if isinstance(task, Task) and task.func is _execute_subgraph:
            if type(task) is PersistedTask:  # A persisted view. The keys of its steps name blocks.
                step_keys = (name for name, step in task.args[0].items() if isinstance(step, Task))
                self._block_sizes |= dict.fromkeys(step_keys, self.get_block_size(key))
            return None, [self._expand_subgraph(*task.args)]
        if isinstance(task, DataNode) and is_mutable_literal(task.value):
            self.containers[key] = task.value
        return self._translate_task(task)

    def _translate_task(self, task: Any) -> tuple[Operation, list[DaskKey]]:
        """An opaque function may mutate its arguments, so its lists and dicts keep their identity.

        A LITERAL operation may be given such a function as an operand.
        """
        operation, keys = self._create_operation(task, None)
        if operation.profile.kind in (Kind.LITERAL, Kind.OPAQUE) and not operation.is_data:
            return self._create_operation(task, self._add_container)
        return operation, keys

    def _add_container(self, container: Any) -> DaskKey:
        return _add_argument(self._tasks, f"recell-container-{id(container)}", container)

    def _create_operation(
        self, task: Any, add_container: Callable[[Any], DaskKey] | None
    ) -> tuple[Operation, list[DaskKey]]:
        values: list[Any] = []
        keys: dict[DaskKey, int] = {}
        code = msgspec.msgpack.encode(_encode_task(task, values, keys, add_container))
        identity = (code, *map(id, values))
        operation = self._operations.get(identity)
        if operation is None:
            constants = tuple(self._constants.setdefault(id(value), Constant(value)) for value in values)
            profile = costs.estimate_profile(values)
            if (
                isinstance(task, Task)
                and "subscripts" in task.kwargs
                and costs.get_defining_package(task.func) == "dask"
            ):
                profile = costs.estimate_einsum_profile(task.kwargs["subscripts"])
            operation = self._operations[identity] = Operation(
                code, constants, profile, is_data=not isinstance(task, Task)
            )
        return operation, list(keys)

    def _expand_subgraph(self, tasks: Any, output_key: DaskKey, input_keys: Any, *inputs: Any) -> DaskKey:
        scope = object()
        for key, task in tasks.items():
            self._tasks[key, scope] = task.substitute({name: (name, scope) for name in task.dependencies})
        for key, argument in zip(input_keys, inputs, strict=True):
            _add_argument(self._tasks, (key, scope), argument)
        return output_key, scope

    def _translate_blockwise(self, layer: Any) -> Callable[[DaskKey], Definition]:
        """Return a function that defines the keys of `layer`, which contracts no index."""
        operation, placeholders = self._translate_task(layer.task)
        arguments = {blockwise_token(index): pair for index, pair in enumerate(layer.indices)}
        key_builders = [
            self._create_key_builder(layer, *arguments.get(placeholder, (TaskRef(placeholder), None)))
            for placeholder in placeholders
        ]
        match key_builders:
            case [build_only]:
                return lambda key: (operation, (build_only(key),))
            case [build_first, build_second]:
                return lambda key: (operation, (build_first(key), build_second(key)))
        return lambda key: (operation, [build_key(key) for build_key in key_builders])

    def _create_key_builder(self, layer: Any, argument: Any, indices: Any) -> Callable[[DaskKey], DaskKey]:
        """Return a function from an output key of `layer` to the key of its `argument`."""
        if indices is None:
            shared_key = _add_argument(self._tasks, object(), argument)
            return lambda key: shared_key
        key_positions = {index: position for position, index in enumerate(layer.output_indices, 1)}
        positions = [
            0 if block_count == 1 < layer.dims[index] else key_positions[index]
            for index, block_count in zip(indices, layer.numblocks[argument], strict=False)
        ]
        if argument not in layer.io_deps:
            if positions == list(range(1, len(layer.output_indices) + 1)):
                prefix = (argument,)
                return lambda key: prefix + key[1:]
            return lambda key: (argument, *[position and key[position] for position in positions])

        # A cycle through `self` would keep references to the graph's objects, which would then be exposed.
        tasks = self._tasks

        def build_generated_key(key: DaskKey) -> DaskKey:
            coordinates = tuple([position and key[position] for position in positions])
            generated_key = (argument, coordinates)
            if generated_key not in tasks:
                value = layer.io_deps[argument].get(coordinates, coordinates)
                _add_argument(tasks, generated_key, parse_input(value))
            return generated_key

        return build_generated_key

    def get_block_size(self, key: DaskKey) -> int:
        return self._block_sizes.get(key[0], self._default_size) if type(key) is tuple and key else 0
