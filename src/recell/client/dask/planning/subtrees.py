"""Plans one subtree of a reduction, and repeats its tasks for the other subtrees of the same shape.

A reduction of 40,000 saved blocks has 170,000 keys. Making a node of each, planning it and compiling it takes
seconds, and yields the same few programs again and again. Here a subtree is only walked, to list its shape:
the layer and the operation of each key, how the keys are connected, and which blocks share a tile. Those are
all that planning looks at. The first subtree of each shape is planned as any graph is. The others get copies
of its stages with their own blocks as inputs, and one node for their root.

So the tasks are those that planning every node gives, and a first run and an edit share their results.
See journal/saved-block-overhead.md.
"""

from typing import Any, NamedTuple

import msgspec

from recell.client.dask.graph import costs
from recell.client.dask.graph.costs import Kind
from recell.client.dask.graph.nodes import Graph, Node
from recell.client.dask.graph.source import GraphSource
from recell.client.dask.graph.translation import translate_source
from recell.client.dask.internals import DaskKey, is_finalize_key
from recell.client.dask.layers.writer import get_key_name
from recell.client.dask.planning.constants import ConstantTable
from recell.client.dask.planning.saved_nodes import (
    can_plan_separately,
    mark_always_saved,
    mark_saved,
    plan_graph,
)
from recell.client.dask.planning.stages import Source, Stage, StageBuilder
from recell.client.dask.planning.tiles import find_tile, number_tiles
from recell.client.dask.summaries.reuse import SavedBlocks


class UntranslatedSubtreeError(Exception):
    """The client must evaluate the steps of a subtree itself, but has no nodes for them."""


class _Subtree(NamedTuple):
    """`block_sizes` has the saved blocks below the root, by key."""

    shape: tuple[Any, ...]
    block_sizes: dict[DaskKey, int]
    key_count: int


class _Template(NamedTuple):
    """The `stages` that compute `root` from `blocks`. Each follows its inputs."""

    root: Node
    blocks: list[Source]
    stages: list[Stage]


class SubtreePlanner:
    """Adds stages to `builder`. `roots` are the nodes that stand for whole subtrees."""

    def __init__(
        self, source: GraphSource, saved_blocks: SavedBlocks, constants: ConstantTable, builder: StageBuilder
    ) -> None:
        self.roots: list[Node] = []
        self._source, self._saved_blocks = source, saved_blocks
        self._constants, self._builder = constants, builder
        self._is_root_layer: dict[Any, bool] = {}
        self._output_names: set[Any] = set()
        self._templates: dict[tuple[Any, ...], _Template | None] = {}

    def create_root(self, key: DaskKey) -> tuple[Node, int] | None:
        """Return a saved node for `key` and the number of keys that it replaces, if its tasks are known."""
        if type(key) is not tuple or not key:
            if is_finalize_key(key):
                self._output_names.update(map(get_key_name, self._source.define_key(key)[1]))
            return None
        if key[0] not in self._is_root_layer:
            self._choose_root_layer(key)
        if not (self._is_root_layer[key[0]] and (subtree := self._walk_subtree(key))):
            return None
        if (template := self._get_template(key, subtree)) is None:
            return None
        copies = dict(zip(template.blocks, self._list_sources(subtree), strict=True))
        for stage in template.stages:
            copies[stage] = self._builder.copy_stage(
                stage, tuple(map(copies.get, stage.inputs, stage.inputs))
            )
        root = msgspec.structs.replace(template.root, key=key, operands=())
        root.tile = root.tile and find_tile(key, root.size, self._source.grids)
        self._builder.sources[root] = copies[template.stages[-1]]
        self.roots.append(root)
        return root, subtree.key_count

    def _choose_root_layer(self, key: DaskKey) -> None:
        """Follow the first operands from `key`, and choose the lowest level of a tree that gets a task."""
        candidates, may_be_root = [], get_key_name(key) in self._output_names
        while (name := get_key_name(key)) not in self._is_root_layer:
            self._is_root_layer[name] = False
            if name in self._saved_blocks.layers:
                break
            operation, operand_keys = self._source.define_key(key)
            is_reduction = operation is not None and operation.profile.kind is Kind.INEXACT
            candidates += [key] * (may_be_root and is_reduction and len(operand_keys) > 1)
            key, may_be_root = operand_keys[0] if operand_keys else key, is_reduction
        for candidate in reversed(candidates):
            if (subtree := self._walk_subtree(candidate)) is None:
                return
            if len(subtree.block_sizes) >= costs.MIN_SUBTREE_LENGTH and self._get_template(
                candidate, subtree
            ):
                self._is_root_layer[get_key_name(candidate)] = True
                return

    def _walk_subtree(self, root_key: DaskKey) -> _Subtree | None:
        """Return None if the subtree is very large, or does more than library steps on saved blocks."""
        define_key, use_block, layers = (
            self._source.define_key,
            self._saved_blocks.use_block,
            self._saved_blocks.layers,
        )
        excluded_kinds = {Kind.READ, Kind.PERSISTED, Kind.OPAQUE, Kind.LOCAL}
        shape: list[Any] = []
        keys, numbers, block_sizes = [root_key], {root_key: 0}, {}
        for key in keys:
            name = key[0] if type(key) is tuple and key else key
            if name in layers and (block := use_block(key)):
                shape += name, block.size, block.is_block, block.level
                block_sizes[key] = block.size
                continue
            operation, operand_keys = define_key(key)
            if len(keys) > costs.WINDOW_LENGTH or (operation and operation.profile.kind in excluded_kinds):
                return None
            shape += name, operation
            for operand_key in operand_keys:
                shape.append(number := numbers.setdefault(operand_key, len(keys)))
                if number == len(keys):
                    keys.append(operand_key)
        return _Subtree((*shape, *number_tiles(block_sizes, self._source.grids)), block_sizes, len(keys))

    def _list_sources(self, subtree: _Subtree) -> list[Source]:
        return list(map(self._saved_blocks.sources.__getitem__, subtree.block_sizes))

    def _get_template(self, key: DaskKey, subtree: _Subtree) -> _Template | None:
        try:
            return self._templates[subtree.shape]
        except KeyError:
            pass
        return self._templates.setdefault(subtree.shape, self._plan_template(key, subtree))

    def _plan_template(self, key: DaskKey, subtree: _Subtree) -> _Template | None:
        """Return None unless the root is saved, and the rest of the graph has no bearing on the tasks."""
        graph = translate_source(self._source, [key], lambda window: False)
        (root,) = graph.outputs
        builder = StageBuilder(self._constants.captured, forbids_mutation=False)
        for node in graph.nodes:
            if node.key in subtree.block_sizes:
                builder.sources[node] = self._saved_blocks.sources[node.key]
                mark_always_saved(node, graph)
        if len(root.operands) < 2 or not can_plan_separately(graph) or self._constants.capture_graph(graph):
            return None
        steps = [node for node in graph.nodes if node.kind and not node.is_saved]
        is_output = get_key_name(key) in self._output_names
        plan_graph(graph, combined_nodes=[] if is_output else [root])
        if is_output and not root.tile:  # The client fetches it from a task of its own.
            mark_saved(root)
        if not root.is_saved or _has_inner_reduction(steps) or self._has_other_consumers(graph, steps):
            return None
        if any(
            node.is_transient or (node.is_variable and node.is_saved and node is not root) for node in steps
        ):
            return None  # A copy has no parts, and no nodes that a summary could name.
        builder.add_tasks([[node] for node in steps if node.is_saved])
        return _Template(root, self._list_sources(subtree), builder.stages)

    def _has_other_consumers(self, graph: Graph, steps: list[Node]) -> bool:
        """Return whether layers outside the subtree `graph` use the layers of its `steps`."""
        names = {get_key_name(node.key) for node in steps}
        inner_names = names - ({get_key_name(graph.outputs[0].key)} - self._output_names)
        return any(
            name not in names and not is_finalize_key(name) and not inner_names.isdisjoint(dependencies)
            for item in self._source.high_level_graphs
            for name, dependencies in item.dependencies.items()
        )


def _has_inner_reduction(steps: list[Node]) -> bool:
    """Return whether a tree's result feeds anything but the tree, as a mean that subtrees share does."""
    combined: set[Node] = set()
    for node in steps:
        is_level = node.kind is Kind.INEXACT and len({get_key_name(item.key) for item in node.operands}) == 1
        if not combined.isdisjoint(node.operands):
            if not is_level:
                return True
            combined.add(node)
        elif is_level and len(set(node.operands)) > 1:
            combined.add(node)
    return False
