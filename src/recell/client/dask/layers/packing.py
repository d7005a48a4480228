"""Finds the segments that a graph already contains, and packs its other layers into a new one."""

import contextlib
import functools
import sys
import weakref
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import Any

import msgspec
from dask.highlevelgraph import HighLevelGraph, MaterializedLayer
from dask.layers import ArrayOverlapLayer

from recell.client.dask.graph.costs import is_opaque_function
from recell.client.dask.layers.objects import ObjectPacker
from recell.client.dask.layers.packed_layer import PackedLayer, unpack_layer
from recell.client.dask.layers.segments import (
    ExposedObjects,
    InnerLayers,
    LayerRecord,
    SavedLayer,
    Segment,
    SegmentIndex,
    get_inner_name,
    list_closure,
)
from recell.client.dask.layers.writer import LayerWriter, UnsupportedGraphError
from recell.client.results import forbid_waiting
from recell.formats.batches import split_by_size
from recell.formats.content import INLINE_TAG, Content, Payload
from recell.formats.cyclic_gc import pause_cyclic_gc
from recell.formats.digest import Digest, hash_parts
from recell.formats.errors import SerializationError
from recell.formats.merkle import ContentTree, build_tree
from recell.formats.records import encode_record
from recell.tracing.scope import suspend_tracing

MAX_PACK_SIZE = 2**20
# A segment with more layers than this lists only about its last LISTED_LAYER_COUNT in its index.
MAX_LISTED_LAYER_COUNT = 256
LISTED_LAYER_COUNT = 16


@dataclass(slots=True)
class _Packing:
    """The packed form of a live layer. `segment` is that of the array whose own layer it is, if any."""

    layer: weakref.ref[Any]
    packed: PackedLayer
    objects: ExposedObjects | None
    segment: Segment | None = None


# By the id of the layer, because layers are not hashable.
_packings: dict[int, _Packing] = {}


def _add_packing(layer: Any, packed: PackedLayer, objects: ExposedObjects | None) -> _Packing:
    reference = weakref.ref(layer, functools.partial(_packings.pop, id(layer)))
    return _packings.setdefault(id(layer), _Packing(reference, packed, objects))


def find_packed_layer(layer: Any) -> PackedLayer | None:
    """Return the packed form of the live or saved `layer`, if it has one."""
    if type(layer) is SavedLayer:
        return layer.segment.load_packed_layer(layer.record)
    packing = _packings.get(id(layer))
    return packing.packed if packing else None


def load_for_translation(layer: Any) -> Any:
    """Return the packed `layer` with UnloadedArrays, which need not be serialized again."""
    if type(layer) is SavedLayer:
        return layer.load_layer(loads_arrays=layer.segment.binding is not None)
    packing = _packings[id(layer)]
    if not any(item and item.is_lazy_array for item in packing.packed.objects):
        return layer
    with suspend_tracing():
        return unpack_layer(
            packing.packed, packing.objects.values if packing.objects else (), loads_arrays=False
        )


def find_segments(graph: HighLevelGraph, names: Iterable[str]) -> list[Segment]:
    """Return the stored segments in `graph` that are nearest to the layers `names`."""
    with contextlib.suppress(SerializationError), forbid_waiting():
        return GraphPacker(graph).find_parents(names)
    return []


class GraphPacker:
    """The methods raise UnsupportedGraphError, or SerializationError for a Future without a result."""

    def __init__(self, graph: HighLevelGraph) -> None:
        self._layers: Mapping[str, Any] = graph.layers
        self._dependencies = graph.dependencies
        self._objects = ObjectPacker()
        self._is_intact: dict[Digest, bool] = {}
        # The layers that this packer wrote, with the names that other layers may define.
        self._unknown_names: dict[str, set[Any]] = {}

    @pause_cyclic_gc()
    def create_stored_segment(self, output: str, directories: list[str]) -> Segment:
        """Return the segment of the array `output`. The packs are searched for `directories`."""
        parents = self.find_parents([output])
        if len(parents) == 1 and parents[0].index.output == output:
            return parents[0]
        names = set(self._layers)
        for ancestor in list_closure(parents):
            is_loaded = get_inner_name(ancestor) in self._layers
            names.discard(get_inner_name(ancestor))
            names.difference_update(
                [record.name for record in ancestor.index.records]
                if is_loaded
                else ancestor.index.all_records
            )
        segment = self._create_segment(output, names | {output}, parents, directories, is_stored=True)
        _packings[id(self._layers[output])].segment = segment
        return segment

    @pause_cyclic_gc()
    def create_inline_segment(self, output: str) -> Segment:
        """Return one segment that holds the whole graph in itself."""
        return self._create_segment(output, set(self._layers), [], [], is_stored=False)

    def find_parents(self, names: Iterable[str]) -> list[Segment]:
        parents: dict[Digest, Segment] = {}
        pending = list(names)
        visited = set(pending)
        while pending:
            name = pending.pop()
            if (segment := self._find_segment(name)) is not None:
                parents.setdefault(segment.index.digest, segment)
            else:
                found = set(self._dependencies.get(name, ())) - visited
                visited |= found
                pending += found
        return sorted(parents.values(), key=lambda parent: (parent.index.output_digest, parent.index.digest))

    def _find_segment(self, name: str) -> Segment | None:
        layer = self._layers.get(name)
        packing = _packings.get(id(layer))
        segment = packing.segment if packing else None
        if segment is None and type(layer) is SavedLayer and layer.segment.is_stored:
            segment = layer.segment
        members = list_closure([segment] if segment else [])
        return segment if all(map(self._contains_segment, members)) else None

    def _contains_segment(self, segment: Segment) -> bool:
        """A graph can have another layer under the same name, as after `persist`."""
        index = segment.index
        if index.digest not in self._is_intact:
            self._is_intact[index.digest] = all(self._has_layer(segment, item) for item in index.records)
        return self._is_intact[index.digest]

    def _has_layer(self, segment: Segment, record: LayerRecord) -> bool:
        layer = self._layers.get(record.name)
        if type(layer) is SavedLayer and layer.segment.is_stored:
            is_equal, objects = layer.record.digest == record.digest, layer.segment.objects.get(record.name)
        else:
            try:
                packing = self._pack_layer(record.name)
            except UnsupportedGraphError:
                return False
            packed, expected = packing.packed, segment.load_packed_layer(record)
            is_equal, objects = packed is expected or packed == expected, packing.objects
        return is_equal and _have_same_code(objects, segment.objects.get(record.name))

    def _pack_layer(self, name: str) -> _Packing:
        layer = self._layers.get(name)
        if packing := _packings.get(id(layer)):
            return packing
        if type(layer) is SavedLayer:
            segment = layer.segment
            if segment.index.name_suffix:  # Its pack has other names.
                raise UnsupportedGraphError
            return _add_packing(layer, segment.load_packed_layer(layer.record), segment.objects.get(name))
        # The attribute and the argument are two references. With a third, the user may change the tasks.
        if layer is None or (type(layer) is MaterializedLayer and sys.getrefcount(layer.mapping) > 2):
            raise UnsupportedGraphError
        try:
            writer = LayerWriter(name, self._layers)
        except RecursionError:  # A literal contains itself.
            raise UnsupportedGraphError from None
        objects = writer.objects
        stored = [
            self._objects.store_object(objects, index, writer.use_counts[id(objects[index])])
            for index in range(len(objects))
        ]
        declared = [
            item for item in self._dependencies.get(name, ()) if item in self._layers and item != name
        ]
        packed = PackedLayer(
            writer.code,
            writer.names,
            writer.own_name_count,
            stored,
            dependencies=list(
                dict.fromkeys([*writer.names[writer.own_name_count :], *sorted(declared, key=str)])
            ),
            has_foreign_keys=bool(writer.unknown_names),
            is_opaque=any(map(is_opaque_function, filter(callable, objects))),
            length=None if type(layer) is ArrayOverlapLayer else len(layer),
            results=writer.results,
        )
        self._unknown_names[name] = writer.unknown_names
        exposed = tuple(value for value, item in zip(objects, stored, strict=True) if item is None)
        return _add_packing(layer, packed, ExposedObjects(exposed) if exposed else None)

    def _create_segment(
        self, output: str, names: set[str], parents: list[Segment], directories: list[str], is_stored: bool
    ) -> Segment:
        self._expand_inner_layers(names)
        packings = {name: self._pack_layer(name) for name in self._layers if name in names}
        if output not in packings:
            raise UnsupportedGraphError
        layers = {name: packing.packed for name, packing in packings.items()}
        inherited = _InheritedRecords(list_closure(parents))
        self._resolve_unknown_names(layers, inherited)
        digests: dict[str, Digest] = {}
        for name in _sort_layers(layers, output):
            dependencies = {
                item: digests.get(item) or inherited[item][1].digest for item in layers[name].dependencies
            }
            digests[name] = _hash_layer(layers[name], dependencies)
        builder = _IndexBuilder(output, parents, directories, is_stored)
        index = builder.build_index([(layers[name], digest) for name, digest in digests.items()])
        objects = {name: exposed for name in digests if (exposed := packings[name].objects)}
        segment = Segment(index, parents, objects, is_stored)
        segment.trees = builder.trees
        return segment

    def _expand_inner_layers(self, names: set[str]) -> None:
        for name in [name for name in names if type(self._layers.get(name)) is InnerLayers]:
            inner_layers = self._layers[name].list_layers()
            names.symmetric_difference_update({name} | (inner_layers.keys() - self._layers.keys()))
            self._layers = {**inner_layers, **self._layers}

    def _resolve_unknown_names(self, layers: dict[str, PackedLayer], inherited: "_InheritedRecords") -> None:
        """Find the layers that use keys that another layer defines under a name other than its own."""
        pending = {
            name: unknown for name, unknown in self._unknown_names.items() if unknown and name in layers
        }
        if not pending:
            return
        candidates = dict(layers)
        for name in {item for user in pending for item in layers[user].dependencies} - layers.keys():
            segment, record = inherited[name]
            if record.has_inner_names:
                candidates[name] = segment.load_packed_layer(record)
        owners = {
            item: name
            for name, packed in candidates.items()
            for item in packed.names[1 : packed.own_name_count]
        }
        for name, unknown in pending.items():
            found = {owners[item] for item in unknown if item in owners} - {name}
            layers[name].has_foreign_keys = bool(found)
            layers[name].dependencies += sorted(found.difference(layers[name].dependencies))


class _InheritedRecords(dict[str, tuple[Segment, LayerRecord]]):
    """The layers of `segments` by name. Inner layers are loaded only if one is requested."""

    def __init__(self, segments: list[Segment]) -> None:
        super().__init__(
            {item.name: (segment, item) for segment in segments for item in segment.index.records}
        )
        self._segments = segments

    def __missing__(self, name: str) -> tuple[Segment, LayerRecord]:
        for segment in self._segments:
            if record := segment.index.all_records.get(name):
                return segment, record
        raise UnsupportedGraphError


def _have_same_code(first: ExposedObjects | None, second: ExposedObjects | None) -> bool:
    """Dask treats layers of one name as equal, but xarray's `map_blocks` leaves the function out of it."""
    if first is second or first is None or second is None:
        return first is second
    return [getattr(item, "__code__", None) for item in filter(callable, first.values)] == [
        getattr(item, "__code__", None) for item in filter(callable, second.values)
    ]


def _sort_layers(layers: dict[str, PackedLayer], output: str) -> list[str]:
    """Return the names in depth-first postorder from `output`, and then those that it does not use."""
    is_finished: dict[str, bool] = {}
    order = []
    stack = [("", iter([output, *sorted(layers)]))]
    while stack:
        for name in stack[-1][1]:
            if name in layers and name not in is_finished:
                is_finished[name] = False
                stack.append((name, iter(layers[name].dependencies)))
                break
            if not is_finished.get(name, True):
                raise UnsupportedGraphError  # Two layers use each other's keys.
        else:
            order.append(stack.pop()[0])
            is_finished[order[-1]] = True
    return order[:-1]


def _hash_layer(packed: PackedLayer, dependencies: dict[str, Digest]) -> Digest:
    """The name counts if otherwise equal layers may draw other samples or expose other objects."""
    used_names = packed.names[packed.own_name_count :]
    fields = (
        packed.names[0] if packed.is_opaque or None in packed.objects else "",
        [item and item.frames for item in packed.objects],
        [dependencies[name] for name in used_names],
        sorted(dependencies[name] for name in dependencies.keys() - used_names),
    )
    return hash_parts(packed.code, msgspec.msgpack.encode(fields))


class _IndexBuilder:
    def __init__(self, output: str, parents: list[Segment], directories: list[str], is_stored: bool) -> None:
        self.trees: list[ContentTree] = []
        self._index = SegmentIndex(output, [parent.index.digest for parent in parents])
        self._directories, self._is_stored = directories, is_stored

    def build_index(self, layers: list[tuple[PackedLayer, Digest]]) -> SegmentIndex:
        index = self._index
        inner_count = 0
        if self._is_stored and len(layers) > MAX_LISTED_LAYER_COUNT:
            output_position = [packed.names[0] for packed, _ in layers].index(index.output)
            inner_count = max(output_position - LISTED_LAYER_COUNT, 0)
        inner_records = self._add_packs(layers[:inner_count])
        index.records = self._add_packs(layers[inner_count:])
        if inner_records:
            index.inner_records = self._add_payload(encode_record(inner_records))
            lengths = [record.length for record in inner_records if record.length is not None]
            index.inner_length = sum(lengths) if len(lengths) == inner_count else None
        index.all_records = {record.name: record for record in (*inner_records, *index.records)}
        objects = (item for packed, _ in layers for item in packed.objects if item)
        index.modules = sorted({module for item in objects for module in item.modules})
        index.exposing_layers = [packed.names[0] for packed, _ in layers if None in packed.objects]
        index.is_opaque = any(packed.is_opaque for packed, _ in layers)
        return index

    def _add_packs(self, layers: list[tuple[PackedLayer, Digest]]) -> list[LayerRecord]:
        index, records = self._index, []
        for group in split_by_size(layers, lambda item: _measure_layer(item[0]), MAX_PACK_SIZE):
            pack = index.loaded_packs[len(index.packs)] = [packed for packed, _ in group]
            records += [
                LayerRecord(
                    packed.names[0],
                    digest,
                    packed.dependencies,
                    packed.length,
                    packed.own_name_count > 1,
                    len(index.packs),
                    position,
                )
                for position, (packed, digest) in enumerate(group)
            ]
            payload = encode_record(pack, (content for packed in pack for content in packed.results))
            data = bytes(payload.frames[0])
            index.directories = [
                directory
                for directory in self._directories
                if directory in index.directories or directory.encode(errors="surrogatepass") in data
            ]
            index.packs.append(self._add_payload(payload) if self._is_stored else INLINE_TAG + data)
        return records

    def _add_payload(self, payload: Payload) -> Content:
        self.trees.append(build_tree(payload))
        return self.trees[-1].content


def _measure_layer(packed: PackedLayer) -> int:
    return len(packed.code) + sum(len(frame) for item in packed.objects if item for frame in item.frames)
