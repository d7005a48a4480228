"""Serializes a Dask array as segments.

A variable holds the indexes of its segments, and links to their packs. The argument or result of a task has
no earlier segments to refer to, so it holds one inline segment.
"""

from collections.abc import Iterable
from typing import Any

import msgspec
from dask.highlevelgraph import HighLevelGraph

from recell.client.dask.layers.packing import GraphPacker
from recell.client.dask.layers.segments import (
    ExposedObjects,
    Segment,
    SegmentIndex,
    build_graph,
    list_closure,
)
from recell.client.dask.layers.writer import UnsupportedGraphError
from recell.client.dask.summaries.other_schedulers import substitute_saved_blocks
from recell.client.recorded_inputs import CheckpointInputs, LoadedInputs
from recell.client.session import Session, find_session, get_session
from recell.fingerprint.atoms import MAX_REPEATED_SIZE, encode_bytes
from recell.fingerprint.context import Findings, get_decoding_context
from recell.fingerprint.encoder import Encoder
from recell.fingerprint.input_binding import (
    get_binding,
    get_continued_binding,
    get_process_binding,
    inherited_pickles,
)
from recell.fingerprint.registry import (
    Reduction,
    Reference,
    Shared,
    Sharing,
    make_call,
    reduce_by_protocol,
    register_reducer,
)
from recell.formats.content import Links, pack_links
from recell.formats.digest import Digest
from recell.tracing.locations.paths import PathMapper


class _Manifest(msgspec.Struct, array_like=True):
    """`digests` are those of an array's indexes, its own last. `new_indexes` has the ones that no earlier
    array of the payload had. `object_layers` locates each of the array's ExposedObjects."""

    digests: list[Digest]
    new_indexes: list[SegmentIndex]
    object_layers: list[str]
    is_stored: bool
    # The encoder memoizes only long atoms, so the rest of the pickle would depend on the manifest's length.
    padding: bytes = bytes(MAX_REPEATED_SIZE)
    same_cell_parents: dict[Digest, list[int]] = {}


class _ContinuedManifest(_Manifest, array_like=True):
    """`continued_digests` are those of the segments that `--from-cell` took from a checkpoint."""

    continued_digests: list[Digest] = []


@register_reducer(ExposedObjects)
def _reduce_exposed_objects(objects: ExposedObjects, encoder: Encoder) -> Reduction:
    return Reduction(ExposedObjects, (Shared(objects.values),), sharing=Sharing.PRESERVED)


def reduce_array(array: Any, encoder: Encoder) -> Reduction | Reference:
    session = find_session() if encoder.context.namespace is not None else None
    try:
        segment = _create_segment(array.dask, array.name, session)
    except UnsupportedGraphError:
        return reduce_by_protocol(array)
    findings, members = encoder.findings, list_closure([segment])
    objects = dict(
        sorted({name: item for member in members[::-1] for name, item in member.objects.items()}.items())
    )
    new_members = [member for member in members if member.index.digest not in findings.segments]
    findings.segments.update((member.index.digest, member) for member in new_members)
    indexes = [member.index for member in new_members]
    findings.modules.update(module for index in indexes for module in index.modules)
    fields = _Manifest(
        [member.index.digest for member in members],
        indexes,
        list(objects),
        segment.is_stored,
        same_cell_parents={
            item.index.digest: item.same_cell_parents for item in members if item.same_cell_parents
        },
    )
    if continued_digests := [item.index.digest for item in members if item.binding is not get_binding()]:
        fields = _ContinuedManifest(**msgspec.structs.asdict(fields), continued_digests=continued_digests)
    manifest = msgspec.msgpack.encode(fields)
    if session:
        links = [content for index in indexes for content in (index.inner_records, *index.packs)]
        findings.substitutions[encode_bytes(manifest)] = segment.index.output_digest
        findings.finalizers.add(_upload_segments)
    else:
        layers = [packed for pack in segment.index.loaded_packs.values() for packed in pack]
        links = [content for packed in layers for content in packed.results]
    return Reduction(
        restore_array,
        (
            make_call(load_manifest, manifest),
            tuple(objects.values()),
            Links(pack_links(links)),
            type(array),
            (array.chunks, array.dtype, array._meta),
        ),
    )


def _create_segment(graph: Any, output: str, session: Session | None) -> Segment:
    if type(graph) is not HighLevelGraph:
        raise UnsupportedGraphError
    packer = GraphPacker(graph)
    # The packs of a checkpoint's variable do not say which versions of its files it may read. Only the
    # variables of a continued run are loaded where `continued_digests` has a meaning.
    bindings = (get_binding(), (session and get_continued_binding()) or get_binding())
    if any(member.binding not in bindings for member in list_closure(packer.find_parents([output]))):
        raise UnsupportedGraphError
    if session is None:
        return packer.create_inline_segment(output)
    directories = list(PathMapper(session.file_view.get_view()).root_directories.values())
    segment = packer.create_stored_segment(output, directories)
    if segment.cell_number is None:
        segment.cell_number = session.submitter.cell_count
        segment.same_cell_parents = [
            position
            for position, item in enumerate(segment.parents)
            if item.cell_number == segment.cell_number
        ]
    return segment


def _upload_segments(findings: Findings) -> None:
    segments: Iterable[Segment] = findings.segments.values()
    if trees := [tree for segment in segments for tree in segment.trees]:
        get_session().resume()
        get_session().store.put_trees(trees)
    for segment in segments:
        segment.trees = []


def load_manifest(data: bytes) -> _ContinuedManifest:
    manifest = msgspec.msgpack.decode(data, type=_ContinuedManifest)
    get_decoding_context().segments.update((index.digest, index) for index in manifest.new_indexes)
    return manifest


def restore_array(
    manifest: _ContinuedManifest,
    exposed_objects: tuple[ExposedObjects, ...],
    links: Links,
    array_type: Any,
    arguments: tuple[Any, ...],
) -> Any:
    suffix = binding.name_suffix if isinstance(binding := get_binding(), LoadedInputs) else ""
    objects = {
        name + suffix: item for name, item in zip(manifest.object_layers, exposed_objects, strict=True)
    }
    segments: dict[Digest, Segment] = {}
    for digest in manifest.digests:
        index = get_decoding_context().segments[digest]
        index = index.rename_layers(suffix) if suffix else index
        own_objects = {name: objects[name] for name in index.exposing_layers}
        parents = [segments[parent] for parent in index.parents]
        segment = segments[digest] = Segment(index, parents, own_objects, manifest.is_stored)
        segment.same_cell_parents, segment.cell_number = manifest.same_cell_parents.get(digest, []), -1
        if digest in manifest.continued_digests and not isinstance(binding, CheckpointInputs):
            segment.binding = get_continued_binding() or binding
        elif (pickles := inherited_pickles.get()) is not None and not any(digest in item for item in pickles):
            segment.binding = get_process_binding()  # No manifest of a continued group lists it.
        if isinstance(segment.binding, CheckpointInputs):
            substitute_saved_blocks(segment)
    return array_type(build_graph(segment), segment.index.output, *arguments)
