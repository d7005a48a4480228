"""Writes the structure of one Dask layer as a pickle, leaving out its key names and its objects.

Key names hold tokens of file times, or random ones, so they cannot be part of an identity. Searching a pickle
for tokens would also find a name that a task receives as data. This writer instead walks the tasks, and so
knows which values Dask treats as keys.

A packed layer is never written again, so it must not contain a list or dict that notebook code can still
change, such as the `kwargs` of `map_blocks`. The reference count tells: a container that only its parent
holds is written in place, and any other is left to objects.py.
"""

import functools
import numbers
import pickle
import sys
from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from typing import Any

from dask._task_spec import Alias, DataNode, GraphNode, Task, TaskRef
from dask.blockwise import Blockwise, blockwise_token
from dask.highlevelgraph import MaterializedLayer
from dask.layers import ArrayOverlapLayer, ArraySliceDep

from recell.client.dask.futures import Future
from recell.client.dask.internals import get_layer_state, rebuild_task
from recell.client.dask.layers.packed_layer import CONSTRUCTORS, restore_future
from recell.fingerprint.atoms import ATOM_ENCODERS, HEADER, encode_flat_container, encode_int
from recell.formats.content import Content

_MIN_BULK_LENGTH = 16
_CALL = pickle.TUPLE + pickle.REDUCE
_INDEX_TYPES = frozenset({int, float})
_CONSTRUCTOR_CODES = {item: encode_int(index) + pickle.BINPERSID for index, item in enumerate(CONSTRUCTORS)}
_encode_index = functools.lru_cache(maxsize=2**16)(encode_int)


class UnsupportedGraphError(Exception):
    """The graph cannot be saved by layer, so its variable holds all of it."""


def _count_references(value: object) -> int:
    return sys.getrefcount(value)


# What a method sees for an object that its parent and one variable of the caller hold.
(_PRIVATE_REFERENCE_COUNT,) = [_count_references(item) for item in list[object]([[]])]


def get_key_name(key: Any) -> Any:
    return key[0] if type(key) is tuple and key else key


def _is_numpy_integer(value: object) -> bool:
    return type(value).__module__ == "numpy" and isinstance(value, numbers.Integral)


class LayerWriter:
    """Writes `layers[name]`. The attributes are those of PackedLayer.

    `use_counts` has, by id, how many references to each of `objects` belong to the layer alone.
    `unknown_names` are the strings that may name keys of other layers, although no layer has that name.
    """

    def __init__(self, name: str, layers: Mapping[str, Any]) -> None:
        self._layers, layer = layers, layers[name]
        self._tasks = layer.mapping if type(layer) is MaterializedLayer else {}
        self._output = bytearray(HEADER)
        self._name_codes: dict[str, bytes] = {}
        self._object_codes: dict[int, bytes] = {}
        self.objects: list[Any] = []
        self.use_counts: Counter[int] = Counter()
        self.unknown_names: set[Any] = set()
        self.results: list[Content] = []
        self._add_own_names(name, layer)
        self.own_name_count = len(self._name_codes)
        self._write_layer(layer)
        self.names = list(self._name_codes)
        self.code = bytes(self._output + pickle.STOP)

    def _add_own_names(self, name: str, layer: Any) -> None:
        if type(layer) is MaterializedLayer:
            names: Iterable[Any] = dict.fromkeys(map(get_key_name, self._tasks))
        elif type(layer) is Blockwise:
            names = [layer.output, *layer.io_deps]
        elif type(layer) is ArrayOverlapLayer:
            names = [layer.token]
        else:
            raise UnsupportedGraphError
        for own_name in (name, *names):
            if type(own_name) is not str:
                raise UnsupportedGraphError
            self._add_name(own_name)

    def _add_name(self, name: str) -> bytes:
        code = encode_int(len(CONSTRUCTORS) + len(self._name_codes)) + pickle.BINPERSID
        return self._name_codes.setdefault(name, code)

    def _find_name_code(self, name: Any) -> bytes | None:
        if type(name) is not str:
            return None
        if code := self._name_codes.get(name):
            return code
        if name in self._layers:
            return self._add_name(name)
        self.unknown_names.add(name)
        return None

    def _write_layer(self, layer: Any) -> None:
        output = self._output
        output += _CONSTRUCTOR_CODES[type(layer)] + pickle.EMPTY_TUPLE + pickle.NEWOBJ
        output += pickle.EMPTY_DICT + pickle.MARK
        for field, value in get_layer_state(layer).items():
            self._write_value(field)
            if field == "mapping":
                self._write_tasks(value)
            elif field in ("numblocks", "io_deps") and type(layer) is Blockwise:
                self._write_dict(value, self._write_key, self._write_value)
            elif field in ("output", "name", "token"):
                self._write_key(value)
            elif field == "indices":
                output += pickle.MARK
                for argument, labels in value:
                    output += pickle.MARK
                    (self._write_value if labels is None else self._write_key)(argument)
                    self._write_value(labels)
                    output += pickle.TUPLE
                output += pickle.TUPLE
            elif type(value) is dict:
                self._write_dict(value, self._write_value, self._write_value)
            else:
                self._write_value(value)
        output += pickle.SETITEMS + pickle.BUILD
        if type(layer) is Blockwise:
            self.unknown_names.difference_update(map(blockwise_token, range(len(layer.indices))))

    def _write_tasks(self, tasks: Any) -> None:
        output = self._output
        output += pickle.MARK
        for key in tasks:
            if code := self._encode_block_keys((key,)):
                output += code
            else:
                self._write_key(key)
            task = tasks[key]  # The pairs of `items()` would hold one more reference.
            self._write_legacy_value(task)
        output += pickle.DICT

    def _encode_block_keys(self, keys: Iterable[Any]) -> bytes:
        """Return the code of `keys`, or b"" unless each is an already written name followed by ints."""
        parts = []
        for key in keys:
            if not (type(key) is tuple and key and type(key[0]) is str and key[0] in self._name_codes):
                return b""
            parts.append(pickle.MARK + self._name_codes[key[0]])
            for index in key[1:]:
                if type(index) is not int:
                    return b""
                parts.append(_encode_index(index))
            parts.append(pickle.TUPLE)
        return b"".join(parts)

    def _write_key(self, key: Any, is_shared: bool = False) -> None:
        code = self._find_name_code(get_key_name(key))
        if code is None:
            self._write_value(key)
        elif type(key) is str:
            self._output += code
        else:
            output = self._output
            output += pickle.MARK + code
            for index in key[1:]:
                if type(index) is int:
                    output += encode_int(index)
                else:
                    self._write_value(index.item() if _is_numpy_integer(index) else index)
            output += pickle.TUPLE

    def _write_value(self, value: Any, is_shared: bool = False) -> None:
        """Write a value in which only TaskRefs and Aliases are keys. If `is_shared`, others hold a parent."""
        value_type, output = type(value), self._output
        if encode_atom := ATOM_ENCODERS.get(value_type):
            output += encode_atom(value)
        elif value_type is tuple:
            if len(value) >= _MIN_BULK_LENGTH and set(map(type, value)) == {int}:
                output += encode_flat_container(value)
            else:
                is_shared = is_shared or sys.getrefcount(value) > _PRIVATE_REFERENCE_COUNT
                self._write_items(value, self._write_value, pickle.TUPLE, is_shared)
        elif value_type is slice:
            output += _CONSTRUCTOR_CODES[slice]
            self._write_items((value.start, value.stop, value.step), self._write_value, _CALL)
        elif value_type is TaskRef:
            output += _CONSTRUCTOR_CODES[TaskRef]
            self._write_items((value.key,), self._write_key, _CALL)
        elif value_type is Alias:
            output += _CONSTRUCTOR_CODES[Alias]
            self._write_items((value.key, value.target), self._write_key, _CALL)
        elif isinstance(value, GraphNode):
            self._write_node(value)
        elif value_type is ArraySliceDep:
            output += _CONSTRUCTOR_CODES[ArraySliceDep]
            self._write_items((value.chunks,), self._write_value, _CALL)
        elif value_type is Future:
            self._write_future(value)
        elif is_shared or sys.getrefcount(value) > _PRIVATE_REFERENCE_COUNT:
            self._write_object(value, is_shared)
        elif value_type is list:
            self._write_items(value, self._write_value, pickle.LIST)
        elif value_type is dict:
            self._write_dict(value, self._write_value, self._write_value)
        else:
            self._write_object(value, is_shared)

    def _write_node(self, node: Any) -> None:
        output = self._output
        if type(node) is DataNode:
            output += _CONSTRUCTOR_CODES[DataNode] + pickle.MARK
            self._write_key(node.key if node.key in self._tasks else None)  # Others have a counter as key.
            data = node.value
            self._write_value(data)
        elif isinstance(node, Task) and type(node) in _CONSTRUCTOR_CODES:
            output += _CONSTRUCTOR_CODES[rebuild_task] + pickle.MARK + _CONSTRUCTOR_CODES[type(node)]
            self._write_key(node.key)
            self._write_object(node.func, is_shared=False)
            self._write_items(node.args, self._write_value, pickle.TUPLE)
            self._write_dict(node.kwargs, self._write_value, self._write_value)
            self._write_value(node.data_producer)
        else:
            raise UnsupportedGraphError
        output += _CALL

    def _write_future(self, future: Future) -> None:
        _, (content, _) = future.ref.__reduce__()
        self.results.append(content)
        self._output += _CONSTRUCTOR_CODES[restore_future] + pickle.MARK
        self._write_value(content)
        self._write_key(future.key)
        self._write_value(future.array_label)
        self._output += _CALL

    def _write_legacy_value(self, value: Any, is_shared: bool = False) -> None:
        """Write a task in Dask's tuple form, in which any value that equals a key refers to it."""
        value_type = type(value)
        is_shared = is_shared or sys.getrefcount(value) > _PRIVATE_REFERENCE_COUNT
        if self._is_legacy_key(value):
            self._write_key(value)
        elif value_type is tuple:
            self._write_items(value, self._write_legacy_value, pickle.TUPLE, is_shared)
        elif value_type is list:
            if is_shared and (id(value) in self._object_codes or not self._has_legacy_key(value)):
                self._write_object(value, is_shared)
            elif code := self._encode_block_keys(value):
                self._output += pickle.MARK + code + pickle.LIST
            else:
                self._write_items(value, self._write_legacy_value, pickle.LIST, is_shared)
        elif value_type is dict and not is_shared:
            self._write_dict(value, self._write_value, self._write_value)
        else:
            self._write_value(value, is_shared)

    def _is_legacy_key(self, value: Any) -> bool:
        if type(value) is str:
            layer = self._layers.get(value)
            if value in self._tasks or (
                layer is not None and type(layer) is not Blockwise and value in layer
            ):
                return True
            self.unknown_names.add(value)
            return False
        if type(value) is not tuple or not value or type(value[0]) is not str:
            return False
        if not _INDEX_TYPES.issuperset(map(type, value[1:])) and not all(
            type(item) in _INDEX_TYPES or _is_numpy_integer(item) for item in value[1:]
        ):
            self.unknown_names.add(value[0])
            return False
        return self._find_name_code(value[0]) is not None

    def _has_legacy_key(self, value: Any) -> bool:
        if self._is_legacy_key(value):
            return True
        return type(value) in (list, tuple) and any(map(self._has_legacy_key, value))

    def _write_items(
        self, items: Any, write: Callable[[Any, bool], None], opcode: bytes, is_shared: bool = False
    ) -> None:
        self._output += pickle.MARK
        for item in items:
            write(item, is_shared)
        self._output += opcode

    def _write_dict(
        self, items: Any, write_key: Callable[[Any, bool], None], write: Callable[[Any, bool], None]
    ) -> None:
        self._output += pickle.MARK
        for key in items:
            write_key(key, False)
            item = items[key]  # The pairs of `items()` would hold one more reference.
            write(item, False)
        self._output += pickle.DICT

    def _write_object(self, value: Any, is_shared: bool) -> None:
        code = self._object_codes.get(id(value))
        if code is None:
            code = self._object_codes[id(value)] = encode_int(~len(self.objects)) + pickle.BINPERSID
            self.objects.append(value)
        self.use_counts[id(value)] += not is_shared
        self._output += code
