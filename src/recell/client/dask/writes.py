"""Decodes the steps of `dask.array.store`, and moves those that create whole Zarr chunks into tasks.

Such a task is the only writer of its chunks, and they are its written files: staged, saved, and put back on a
hit. Every other write runs in the client, after all tasks have finished, or is completed there (uploads.py).
"""

import functools
import inspect
import itertools
import os
import sys
from collections.abc import Callable, Container, Iterable, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from recell.client.dask.graph.array_files import (
    is_in_process_zarr_array,
    is_local_zarr_array,
    is_zarr_array,
    locate_array,
)
from recell.client.dask.graph.costs import Kind, Profile
from recell.client.dask.graph.expressions import CALL, CONSTANT, OPERAND, compile_code, encode_literal
from recell.client.dask.graph.nodes import (
    Constant,
    Graph,
    Node,
    Operation,
    evaluate_node,
    list_read_constants,
)
from recell.client.session import get_session
from recell.tracing.files.states import list_directory
from recell.tracing.locations.paths import is_covered
from recell.tracing.scope import ignore_reads, suspend_tracing

_RETURN_OPERAND = Operation(msgspec.msgpack.encode([OPERAND, 0]), (), Profile(Kind.LOCAL), is_data=False)
_CALL_CONSTANT_CODE = msgspec.msgpack.encode([CALL, [CONSTANT, 0], [[OPERAND, 0]], {}])


@dataclass(eq=False)
class WriteCompletion:
    """Replaces the whole chunks `target[index]` when the client calls it with the result of their task."""

    target: Any
    index: Any


class Write(NamedTuple):
    """`node` assigns its first operand to `target[index]`. `path` is the target's file or directory."""

    node: Node
    target: Any
    index: Any
    path: Path | None


def list_writes(graph: Graph) -> list[Write]:
    local_kind = Kind.LOCAL
    nodes = [node for node in graph.nodes if node.operation.profile.kind is local_kind]
    target_paths: dict[int, Path | None] = {}
    writes = []
    for node in nodes:
        has_literals = all(operand.kind is Kind.LITERAL for operand in node.operands[1:])
        target, index = _decode_write(node) if has_literals else (None, None)
        if id(target) not in target_paths:
            target_paths[id(target)] = locate_array(target)
        writes.append(Write(node, target, index, target_paths[id(target)]))
    return writes


def are_writes_independent(graph: Graph, writes: list[Write]) -> bool:
    """Return False if `graph` may write to an array that it reads."""
    if not writes:
        return True
    read_paths = {None, *map(locate_array, list_read_constants(graph.nodes))}
    return read_paths.isdisjoint(write.path for write in writes)


def distribute_writes(graph: Graph, writes: list[Write]) -> None:
    """Give each of `writes` that can run in a task a node that does so, for which its LOCAL node waits."""
    if not writes or sys.platform != "linux":  # Elsewhere, a task that writes files would be volatile.
        return
    with suspend_tracing():
        list_names = functools.cache(list_directory)
        untracked = list_untracked_paths()
        writes = [
            write
            for write in writes
            if _creates_whole_chunks(write, list_names) and not is_covered(str(write.path), untracked)
        ]
    add_writer_nodes(graph, {node: (write_chunks, target, index) for node, target, index, _ in writes}, {})


def add_writer_nodes(
    graph: Graph, calls: Mapping[Node, tuple[Any, ...]], completions: Mapping[Node, WriteCompletion]
) -> None:
    """Replace each write in `calls` with a task's call, whose last argument is the block.

    A call is a function and its other arguments. The LOCAL node passes the result to its completion, if any.
    """
    constants: dict[int, Constant] = {}
    writers: dict[Node, Node] = {}
    for node, call in calls.items():
        values: list[Any] = []
        function, *arguments = [encode_literal(item, values) for item in call]
        operation = Operation(
            msgspec.msgpack.encode([CALL, function, [*arguments, [OPERAND, 0]], {}]),
            tuple(constants.setdefault(id(value), Constant(value)) for value in values),
            Profile(Kind.INEXACT),
            is_data=False,
        )
        writers[node] = Node(node.key, operation, node.operands[:1], Kind.INEXACT, size=1, is_block=False)
        node.operation, node.operands = _RETURN_OPERAND, (writers[node],)
        if completion := completions.get(node):
            node.operation = Operation(
                _CALL_CONSTANT_CODE, (Constant(completion),), Profile(Kind.LOCAL), False
            )
    if writers:
        graph.nodes = [item for node in graph.nodes for item in (writers.get(node), node) if item]


def list_untracked_paths() -> set[str]:
    """A task saves no file below these, so reusing it would write nothing."""
    return {"/dev", *map(os.path.realpath, get_session().file_view.get_view().ignored_paths)}


def find_concurrent_writes(steps: Iterable[Node]) -> set[Node]:
    """Return the `steps` that replace whole Zarr chunks which no earlier one of the result replaces."""
    nodes, chunks = set[Node](), set[tuple[str, str]]()
    for node in steps:
        if node.operation.profile.kind is Kind.LOCAL and all(map(_is_literal, node.operands[1:])):
            target, index = _decode_write(node)
            names = [] if is_in_process_zarr_array(target) else list_chunk_names(target, index)
            if names and chunks.isdisjoint(keys := [(target.path, name) for name in names]):
                nodes.add(node)
                chunks.update(keys)
    return nodes


def write_chunks(target: Any, index: tuple[slice, ...], block: Any) -> None:
    """Replace whole chunks of `target`. Their new content does not depend on what Zarr reads meanwhile."""
    with ignore_reads():
        target[index] = block
        # Zarr 2 deletes an empty chunk only if it exists, but reusing this task must delete a later one too.
        if not (hasattr(target, "metadata") or target.write_empty_chunks):
            for name in list_chunk_names(target, index):
                if not os.path.lexists(path := Path(target.chunk_store.path, target.path, name)):
                    path.unlink(missing_ok=True)


def _is_literal(node: Node) -> bool:
    """Planning changes the `kind` of a literal that no task uses."""
    return node.operation.profile.kind is Kind.LITERAL and not node.operands and node.container is None


def _decode_write(node: Node) -> tuple[Any, Any]:
    """Return the target and index of a LOCAL step that only assigns its first operand, or else Nones.

    The other operands must be literals.
    """
    from dask.array.core import load_store_chunk
    from dask.array.optimization import fuse_slice

    def bind_arguments(*arguments: Any, **keywords: Any) -> dict[str, Any]:
        return inspect.signature(load_store_chunk).bind(*arguments, **keywords).arguments

    values = [constant.value for constant in node.operation.constants]
    if values and isinstance(values[0], WriteCompletion):
        return values[0].target, values[0].index
    if list(filter(callable, values)) != [load_store_chunk] or node.operation.is_data:
        return None, None
    call = compile_code(node.operation.code)(
        [bind_arguments if callable(value) else value for value in values],
        [node, *map(evaluate_node, node.operands[1:])],
    )
    if call["x"] is not node or call["return_stored"]:
        return None, None
    region, index = call["region"], call["index"]
    return call["out"], fuse_slice(region, index) if region and index else region or index


def _creates_whole_chunks(write: Write, list_names: Callable[[str], Container[str]]) -> bool:
    """A task does not replace a chunk, because installing its file would first back the old one up."""
    if not (is_local_zarr_array(write.target) and (keys := list_chunk_names(write.target, write.index))):
        return False
    names = list_names(str(write.path))  # A new array has few, which spares a request for each chunk.
    return not any(key.partition("/")[0] in names and os.path.lexists(f"{write.path}/{key}") for key in keys)


def list_chunk_names(target: Any, index: Any) -> list[str]:
    """Return the files of `target[index]`, or none unless it consists of whole chunks of a Zarr array."""
    if not is_zarr_array(target) or type(index) is not tuple or not 0 < len(index) == target.ndim:
        return []
    if not (chunk_shape := get_chunk_shape(target)):
        return []
    positions = []
    for item, length, chunk_length in zip(index, target.shape, chunk_shape, strict=True):
        start, stop, step = item.indices(length) if type(item) is slice else (0, 0, 0)
        if step != 1 or start >= stop or start % chunk_length or (stop < length and stop % chunk_length):
            return []
        positions.append(range(start // chunk_length, -(-stop // chunk_length)))
    return [_get_chunk_name(target, position) for position in itertools.product(*positions)]


def get_chunk_shape(array: Any) -> tuple[int, ...]:
    """Return the shape of the part of the Zarr `array` that one file holds, or () if those differ."""
    try:
        return tuple(getattr(array, "shards", None) or array.chunks)
    except (AttributeError, NotImplementedError):
        return ()


def _get_chunk_name(array: Any, position: tuple[int, ...]) -> str:
    if hasattr(array, "metadata"):
        return str(array.metadata.encode_chunk_key(position))
    return str(array._chunk_key(position).removeprefix(array._key_prefix))  # Zarr 2
