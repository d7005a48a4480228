"""Segments: the layers that one array adds to the graphs of earlier arrays.

A lazy variable holds its whole graph, and a notebook serializes each variable that a cell reads or writes.
Over 10,000 files, every cell would serialize 20,000 layers that it did not change. Dask never changes a
layer, so each one is packed once, and a variable is saved as a short list of segments.

A loaded array has a SavedLayer in place of each layer, which fetches the tasks when something asks for them.
Dask copies the table of layers in every operation, so the inner layers of a large segment, such as the two
that `open_mfdataset` makes for each file, share one entry of that table.

Each layer has a digest that covers its tasks and the digests of its dependencies, but no key name. It does
not cover the values of exposed objects (objects.py), or the content of the files that the tasks read.
"""

import operator
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any

import msgspec
from dask.highlevelgraph import HighLevelGraph, Layer, MaterializedLayer

from recell.client.dask.layers.packed_layer import PackedLayer, unpack_layer
from recell.client.dask.layers.renaming import rename_keys, rename_records
from recell.cluster.process_store import get_process_store
from recell.fingerprint.input_binding import InputBinding, bind_inputs, get_binding
from recell.fingerprint.open_handles import has_replaced_files
from recell.formats.cached_property import cached_property
from recell.formats.content import NO_CONTENT, Content, is_stored
from recell.formats.digest import Digest, hash_parts
from recell.formats.merkle import ContentTree
from recell.formats.records import decode_record, load_record
from recell.tracing.scope import suspend_tracing


class LayerRecord(msgspec.Struct, array_like=True, gc=False):
    """What a graph needs to know of a layer without loading it. It is item `position` of a pack."""

    name: str
    digest: Digest
    dependencies: list[str]
    length: int | None
    has_inner_names: bool
    pack_index: int
    position: int


class SegmentIndex(msgspec.Struct, array_like=True, dict=True):
    """The layers of a segment, each after its dependencies. `output` names the array's own layer.

    `inner_records` is a record of type list[LayerRecord] that precedes `records`, with `inner_length` tasks.
    Each of `packs` is a record of type list[PackedLayer]. `parents` are the digests of other indexes.
    `directories` are the data roots whose absolute paths occur in the packs. `exposing_layers` name the
    layers with exposed objects. `is_opaque` says that some layer calls a function without a cost profile.
    """

    __recell_immutable__ = True

    output: str
    parents: list[Digest]
    records: list[LayerRecord] = []
    packs: list[Content] = []
    modules: list[str] = []
    directories: list[str] = []
    exposing_layers: list[str] = []
    is_opaque: bool = False
    inner_records: Content = NO_CONTENT
    inner_length: int | None = 0

    @cached_property
    def digest(self) -> Digest:
        return hash_parts(msgspec.msgpack.encode(self))

    @cached_property
    def output_digest(self) -> Digest:
        return next(record.digest for record in reversed(self.records) if record.name == self.output)

    @cached_property
    def all_records(self) -> dict[str, LayerRecord]:
        inner = (
            load_record(get_process_store(), self.inner_records, list[LayerRecord])
            if self.inner_records
            else []
        )
        return {record.name: record for record in (*rename_records(inner, self.name_suffix), *self.records)}

    @cached_property
    def name_suffix(self) -> str:
        """What follows each name of this index, but not those in its packs."""
        return ""

    def rename_layers(self, suffix: str) -> "SegmentIndex":
        index = msgspec.structs.replace(
            self,
            output=self.output + suffix,
            records=rename_records(self.records, suffix),
            exposing_layers=[name + suffix for name in self.exposing_layers],
        )
        index.name_suffix = suffix
        return index

    @cached_property
    def loaded_packs(self) -> dict[int, list[PackedLayer]]:
        return {}

    def list_loaded_records(self) -> Iterable[LayerRecord]:
        return self.all_records.values() if "all_records" in vars(self) else self.records


class ExposedObjects:
    """The objects of one layer that its variable holds. Every array with that layer shares this object."""

    def __init__(self, values: tuple[Any, ...]) -> None:
        self.values = values


class Segment:
    """An index with its live objects. `objects` has the layers that expose any, by name.

    Unless `is_stored`, the packs are inline, as in a task's result. `trees` are blobs to upload.
    `binding` says which versions of its input files the segment may read, if only the recorded ones.
    `substitute_tasks` then adapts the tasks of each layer for schedulers that know no summaries.
    `same_cell_parents` has the positions of the `parents` that were saved by the same cell as this segment.
    `cell_number` is that of the cell that saved it in this process, or -1 if it was loaded.
    """

    def __init__(
        self,
        index: SegmentIndex,
        parents: Sequence["Segment"],
        objects: dict[str, ExposedObjects],
        is_stored: bool,
    ) -> None:
        self.index, self.objects, self.is_stored = index, objects, is_stored
        self.parents, self.ancestors = parents, list_closure(parents)
        self.same_cell_parents: list[int] = []
        self.cell_number: int | None = None
        self.trees: list[ContentTree] = []
        self.binding = get_binding()
        self.substitute_tasks: Callable[[SavedLayer, Any], Any] | None = None

    def list_bindings(self) -> list[InputBinding | None]:
        """Return the bindings of the ancestors, and last the segment's own."""
        return [member.binding for member in (*self.ancestors, self)]

    def load_packed_layer(self, record: LayerRecord) -> PackedLayer:
        if record.pack_index not in self.index.loaded_packs:
            fetch_packs([(self.index, record.pack_index)])
        return self.index.loaded_packs[record.pack_index][record.position]

    def get_exposed_values(self, name: str) -> tuple[Any, ...]:
        return self.objects[name].values if name in self.objects else ()


def list_closure(segments: Iterable[Segment]) -> list[Segment]:
    """Return the distinct `segments` and their ancestors, each after its parents."""
    closure: dict[Digest, Segment] = {}
    for segment in segments:
        if segment.index.digest not in closure:
            for member in (*segment.ancestors, segment):
                closure.setdefault(member.index.digest, member)
    return list(closure.values())


def list_variable_names(nearest: Sequence[Segment]) -> set[str]:
    """Return the arrays, of the segments `nearest` and their ancestors, that a later cell uses."""
    return {segment.index.output for segment in nearest} | {
        parent.index.output
        for segment in list_closure(nearest)
        for position, parent in enumerate(segment.parents)
        if position not in segment.same_cell_parents
    }


def fetch_packs(packs: Iterable[tuple[SegmentIndex, int]]) -> None:
    """Load each (index, pack index) of `packs`, with one request."""
    missing = [(index, position) for index, position in packs if position not in index.loaded_packs]
    contents = [index.packs[position] for index, position in missing]
    if any(map(is_stored, contents)):
        payloads: Sequence[Sequence[Any]] = get_process_store().get(contents)
    else:
        payloads = [[content[1:]] for content in contents]
    for (index, position), frames in zip(missing, payloads, strict=True):
        index.loaded_packs[position] = decode_record(frames, list[PackedLayer])


# By index digest and name, a layer that has its file open, and whether its variable is still current.
open_layers: dict[tuple[Digest, str], tuple[Any, Callable[[], bool]]] = {}


def prune_open_layers() -> None:
    for key, (_, is_current) in list(open_layers.items()):
        if not is_current():
            open_layers.pop(key, None)


class DeferredLayer(Layer):
    """Behaves as the layer that `load_layer` returns, which only other schedulers and inspection need."""

    annotations = collection_annotations = None
    segment: Segment
    length: int | None

    def load_layer(self) -> Any:
        raise NotImplementedError

    @cached_property
    def loaded_layer(self) -> Any:
        return self.load_layer()

    def __getitem__(self, key: Any) -> Any:
        return self.loaded_layer[key]

    def __iter__(self) -> Iterator[Any]:
        yield from self.loaded_layer

    def __len__(self) -> int:
        return len(self.loaded_layer) if self.length is None else self.length

    @property
    def has_legacy_tasks(self) -> bool:
        return bool(self.loaded_layer.has_legacy_tasks)

    def is_materialized(self) -> bool:
        return bool(self.loaded_layer.is_materialized())

    def get_output_keys(self) -> Any:
        return self.loaded_layer.get_output_keys()

    def cull(self, *arguments: Any, **options: Any) -> Any:
        return self.loaded_layer.cull(*arguments, **options)

    def clone(self, *arguments: Any, **options: Any) -> Any:
        return self.loaded_layer.clone(*arguments, **options)

    def layer_info_dict(self) -> Any:
        return self.loaded_layer.layer_info_dict()

    def __reduce_ex__(self, protocol: Any) -> Any:
        return operator.getitem, ((self.loaded_layer,), 0)


class SavedLayer(DeferredLayer):
    def __init__(self, segment: Segment, record: LayerRecord) -> None:
        self.segment, self.record, self.length = segment, record, record.length

    def reduce_in_process(self) -> tuple[Any, ...]:
        return SavedLayer, (self.segment, self.record)

    @cached_property
    def loaded_layer(self) -> Any:
        if self.segment.substitute_tasks is None:
            return self.load_layer()
        return self.segment.substitute_tasks(self, self.load_layer(loads_arrays=False))

    def load_layer(self, loads_arrays: bool = True) -> Any:
        segment = self.segment
        with suspend_tracing(), bind_inputs(segment.binding):
            prune_open_layers()
            if (entry := open_layers.get((segment.index.digest, self.record.name))) and has_replaced_files():
                return entry[0]
            packed = segment.load_packed_layer(self.record)
            layer = unpack_layer(packed, segment.get_exposed_values(self.record.name), loads_arrays)
            suffix = segment.index.name_suffix
            return (
                rename_keys(layer, self._list_used_names(packed), self._is_key, suffix) if suffix else layer
            )

    def _is_key(self, name: str) -> bool:
        """Return whether the unsuffixed `name` is a key, as opposed to the name of a layer of blocks."""
        layer_name = name + self.segment.index.name_suffix
        for member in (self.segment, *self.segment.ancestors):
            if record := member.index.all_records.get(layer_name):
                packed = member.load_packed_layer(record)
                layer = unpack_layer(packed, member.get_exposed_values(layer_name), loads_arrays=False)
                return type(layer) is MaterializedLayer and name in layer
        return True

    def _list_used_names(self, packed: PackedLayer) -> set[str]:
        names = set(packed.names[packed.own_name_count :])
        for member in (*self.segment.ancestors, self.segment) if packed.has_foreign_keys else ():
            for record in filter(None, map(member.index.all_records.get, self.record.dependencies)):
                dependency = member.load_packed_layer(record)
                names.update(dependency.names[: dependency.own_name_count])
        return names


class InnerLayers(DeferredLayer):
    """Stands for all the layers of `segment` that have no entry of their own."""

    def __init__(self, segment: Segment) -> None:
        self.segment, self.length = segment, segment.index.inner_length

    def reduce_in_process(self) -> tuple[Any, ...]:
        return InnerLayers, (self.segment,)

    def list_layers(self) -> dict[str, SavedLayer]:
        index = self.segment.index
        records = list(index.all_records.values())[: -len(index.records)]
        return {record.name: SavedLayer(self.segment, record) for record in records}

    def load_layer(self) -> Any:
        layers = self.list_layers().values()
        return MaterializedLayer({key: task for layer in layers for key, task in layer.loaded_layer.items()})


def get_inner_name(segment: Segment) -> str:
    return f"inputs-of-{segment.index.output}"


def build_graph(segment: Segment) -> HighLevelGraph:
    """Return the graph of the array that `segment` was made for, without loading any layer."""
    layers: dict[str, Any] = {}
    dependencies: dict[str, set[str]] = {}
    inner_names: set[str] = set()
    for member in (*segment.ancestors, segment):
        if member.index.inner_records and (name := get_inner_name(member)) not in layers:
            dependencies[name] = set(layers)
            layers[name] = InnerLayers(member)
            inner_names.add(name)
        for record in member.index.records:
            if record.name not in layers:
                names = {name for name in record.dependencies if name in layers}
                dependencies[record.name] = (
                    names if len(names) == len(record.dependencies) else names | inner_names
                )
                layers[record.name] = SavedLayer(member, record)
    return HighLevelGraph(layers, dependencies)
