"""Export of a checkpoint. A pin protects it from GC until the export finishes or is aborted."""

import asyncio
import dataclasses
import os
from collections.abc import Iterator

import msgspec

from recell.bundle.distribution import broadcast_request
from recell.bundle.errors import BundleAccessError
from recell.bundle.location import MARKER_NAME, MAX_MARKER_SIZE, BundleLocation
from recell.bundle.manifest import MANIFEST_NAME, Manifest, read_manifest
from recell.bundle.reader import BundleReader
from recell.bundle.selection import ExportOptions, Selection
from recell.bundle.summary import BundleSummary, summarize_bundle
from recell.bundle.transfer import OPEN_LOCATION
from recell.bundle.writer import BundleWriter, ProgressCallback
from recell.cluster.catalog_client import CatalogClient
from recell.cluster.catalog_messages import Pin, PinKind, Run
from recell.cluster.content_client import ContentClient
from recell.cluster.imports import ImportDetails, load_import_details
from recell.cluster.store_client import StoreClient
from recell.formats.assumptions import FileLayout
from recell.formats.blob import Node
from recell.formats.content import Content, get_digest, get_size, make_stored_content
from recell.formats.digest import DIGEST_SIZE, hash_parts
from recell.formats.errors import ContentMissingError, InvalidInputError, RecellError
from recell.formats.merkle import StreamTree
from recell.formats.records import encode_record
from recell.formats.trace import EffectKind, FileEffect, Observation, View
from recell.notebook.checkpoint_records import load_record
from recell.tracing.locations.paths import PathMapper

_UNSETTLED_OUTCOME = "finished with unconfirmed uploads"
# By audit action, the change in the number of exports that may upload. One that "failed" sent no request.
_UNSETTLED_CHANGES = {"export started": 1, "export finished": -1, "export failed": -1}


class _UnusableInputError(RecellError):
    """An input to include is unreadable, or is not the version that the checkpoint read."""


class ExportReport(msgspec.Struct):
    """`reused_bytes` were written by an earlier attempt."""

    name: str
    location: str
    digest: str
    checkpoint: str
    bytes: int
    reused_bytes: int
    task_count: int
    excluded_variables: list[str]
    warnings: list[str]


async def list_exports(store: StoreClient) -> list[Pin]:
    """Return the pins of the unfinished exports."""
    return [pin for pin in await CatalogClient(store).list_pins() if pin.kind is PinKind.EXPORT]


async def abort_export(store: StoreClient, id_or_url: str) -> Pin:
    """Release an unfinished export's pin. Its files stay."""
    pins = await list_exports(store)
    matches = [pin for pin in pins if pin.pin_id == id_or_url]
    for pin in matches or [pin for pin in pins if pin.location == BundleLocation(id_or_url).url]:
        await CatalogClient(store).unpin(pin.pin_id, "aborted")
        return pin
    raise InvalidInputError(f"There is no unfinished export {id_or_url!r}; see `recell export --list`")


async def preview_export(store: StoreClient, run: Run, options: ExportOptions, view: View) -> BundleSummary:
    """Return what an export would hold, without writing anything."""
    selection = Selection(store, run, options, view)
    await selection.load_checkpoint()
    async for _ in selection.iterate_entries():
        pass
    mapper = PathMapper(view)
    inputs = [
        FileEffect(
            EffectKind.WRITE,
            item.subject,
            make_stored_content(item.state or bytes(DIGEST_SIZE), os.path.getsize(path)),
        )
        for item in selection.input_files
        if os.path.isfile(path := mapper.require_path(item.subject))
    ]
    summary = await summarize_bundle(
        selection.staging.contents, await _build_manifest(selection, run, inputs, view), view
    )
    summary.bytes = sum(selection.blob_sizes.values()) + sum(get_size(item.content) for item in inputs)
    summary.warnings = selection.list_warnings()
    return summary


class Exporter:
    """The export of `revision` to `url` by this user. Repeating an unfinished one resumes it."""

    def __init__(
        self, store: StoreClient, revision: str, url: str, options: ExportOptions, view: View
    ) -> None:
        self._store = store
        self._catalog = CatalogClient(store)
        self._location = BundleLocation(url)
        self._options = options
        self._view = view
        self._mapper = PathMapper(view)
        self._bases = [BundleReader(base_url) for base_url in options.base_urls]
        parts = [store.config.credential.user, revision, self._location.url]
        # In an object store, only an attempt with the same options may resume; see `_check_late_uploads`.
        selecting_options = dataclasses.replace(options, allowed_environment_variables=())
        if not self._location.is_local and selecting_options != ExportOptions():
            parts.append(repr(selecting_options))
        self._export_id = hash_parts(*map(os.fsencode, parts)).hex()[:16]
        self._is_first_attempt = False

    async def find_pinned_run(self) -> Run | None:
        """Return the run of an unfinished attempt. Its notebook may have been changed or deleted since."""
        return next(
            (pin.run for pin in await list_exports(self._store) if pin.pin_id == self._export_id), None
        )

    async def pin_run(self, run: Run) -> Run:
        await self._catalog.pin(self._export_id, PinKind.EXPORT, run.name, run.checkpoint, self._location.url)
        self._is_first_attempt = True
        return run

    async def export_run(self, run: Run, on_progress: ProgressCallback) -> ExportReport:
        """Write the bundle of the pinned `run`, then release the pin."""
        selection = Selection(self._store, run, self._options, self._view)
        pins = [pin for pin in await list_exports(self._store) if pin.pin_id == self._export_id]
        try:
            await selection.load_checkpoint([item for pin in pins for item in pin.other_checkpoints])
            selection.disclosure.require_consent()
            await self._check_late_uploads()
            if pins and not await self.find_pinned_run():
                raise RecellError(f"Another command finished or aborted the export to {self._location.url}")
            await asyncio.to_thread(self._check_location, {run.checkpoint, selection.checkpoint})
            writer = await asyncio.to_thread(BundleWriter, self._location, self._export_id)
        except (InvalidInputError, BundleAccessError, ContentMissingError):
            if self._is_first_attempt:
                await self._catalog.unpin(self._export_id, "failed")
            raise
        opening = asyncio.create_task(broadcast_request(self._store, OPEN_LOCATION, self._location.url))
        try:
            async for entries in selection.iterate_entries():
                selection.disclosure.require_consent()
                await asyncio.to_thread(writer.write_entries, entries)
        except InvalidInputError:
            if self._is_first_attempt:
                await self._catalog.unpin(self._export_id, "failed")
            raise
        finally:
            opening.cancel()
        inputs: list[FileEffect] = []
        try:
            await asyncio.to_thread(
                writer.write_inputs,
                self._read_inputs(await self._list_new_inputs(selection), inputs, on_progress),
            )
        except _UnusableInputError as error:
            if self._is_first_attempt:
                await self._catalog.unpin(self._export_id, "failed")
                raise
            # The pin of an interrupted attempt may be the last reference to the checkpoint.
            raise RecellError(
                f"{error}. To export a later checkpoint, first run `recell export --abort {self._export_id}`"
            ) from error
        manifest = await _build_manifest(selection, run, inputs, self._view)
        manifest.bases = [base.digest for base in self._bases]
        record_sizes = selection.staging.record_sizes
        data_digests = [digest for digest in selection.blob_sizes if digest not in record_sizes]
        # `import -o` extracts these from the bundle itself.
        extracted, _ = await selection.staging.walk_contents(
            item.content for item in selection.earlier_outputs
        )
        for base in self._bases:
            unstored = set(await base.select_unstored_blobs(data_digests))
            data_digests = [digest for digest in data_digests if digest in unstored or digest in extracted]
        await writer.write_metadata(
            selection.staging,
            {item: record_sizes[item] for item in selection.blob_sizes if item in record_sizes},
        )
        await writer.write_data(
            self._store, {item: selection.blob_sizes[item] for item in data_digests}, on_progress
        )
        digest = await asyncio.to_thread(writer.finish_bundle, manifest)
        is_settled = self._location.is_local or (
            self._is_first_attempt and not writer.unanswered_upload_count
        )
        await self._catalog.unpin(self._export_id, "finished" if is_settled else _UNSETTLED_OUTCOME)
        await asyncio.to_thread(writer.remove_marker)
        return ExportReport(
            run.name,
            self._location.url,
            digest,
            get_digest(manifest.checkpoint).hex(),
            manifest.size,
            writer.reused_size,
            manifest.task_count,
            selection.list_excluded_variables(),
            selection.list_warnings(),
        )

    async def _check_late_uploads(self) -> None:
        """Refuse an object store's path that an upload for another export may still reach.

        A paused store node completes its upload when it resumes, and nothing can revoke it. The pack may hold
        what this export leaves out. The audit record knows of it even if the path has been emptied.
        """
        if self._location.is_local:
            return
        unsettled_count = 0
        for event in await self._catalog.list_audit_events():
            if event.detail == self._location.url:
                unsettled_count = max(unsettled_count + _UNSETTLED_CHANGES.get(event.action, 0), 0)
        if unsettled_count > 1:  # One is this export.
            raise InvalidInputError(
                f"Another export to {self._location.url} was interrupted or had a store node that did not "
                "answer, so its uploads may still arrive there; export to a new location"
            )

    def _check_location(self, checkpoints: set[Content]) -> None:
        """Refuse to overwrite anything but an attempt of this export, or a bundle of one of `checkpoints`."""
        location = self._location
        names = [name for name in location.list_files() if not name.startswith(f"{MARKER_NAME}.")]
        if MANIFEST_NAME in names and any(base.digest == read_manifest(location)[1] for base in self._bases):
            raise InvalidInputError(f"The bundle {location.url} cannot be its own base")
        marker = location.read_file(MARKER_NAME, MAX_MARKER_SIZE) or b""
        if not names or marker.startswith(self._export_id.encode()):
            return
        if MANIFEST_NAME not in names or read_manifest(location)[0].checkpoint not in checkpoints:
            raise InvalidInputError(f"{location.url} is not empty; export to a new location")

    async def _list_new_inputs(self, selection: Selection) -> list[Observation]:
        inputs = selection.input_files
        for base in self._bases:
            details = await load_record(base.contents, base.manifest.details, ImportDetails)
            included = {(item.path, get_digest(item.content)) for item in details.input_files}
            inputs = [item for item in inputs if (item.subject, item.state) not in included]
        return inputs

    def _read_inputs(
        self, observations: list[Observation], files: list[FileEffect], on_progress: ProgressCallback
    ) -> Iterator[Node]:
        """Yield the nodes of the observed files, and append each finished file to `files`."""
        paths = [self._mapper.require_path(item.subject) for item in observations]
        finished_size, total_size = 0, sum(map(os.path.getsize, filter(os.path.isfile, paths)))
        for item, path in zip(observations, paths, strict=True):
            try:
                with open(path, "rb") as file:
                    for node in (tree := StreamTree(file)):
                        yield node
                        finished_size += len(node.body)
                        on_progress(finished_size, total_size)
            except OSError as error:
                raise _UnusableInputError(
                    f"Cannot include the input {path}: {error.strerror}; "
                    "check --notebook-directory and RECELL_DATA_ROOTS"
                ) from error
            if item.state and get_digest(tree.content) != item.state:
                raise _UnusableInputError(
                    f"The input {path} changed after the notebook ran, so it cannot be included"
                )
            files.append(
                FileEffect(
                    EffectKind.WRITE, item.subject, tree.content, 0o777 if os.access(path, os.X_OK) else 0o666
                )
            )


async def _build_manifest(selection: Selection, run: Run, inputs: list[FileEffect], view: View) -> Manifest:
    staging, inputs = selection.staging, [*inputs, *selection.earlier_outputs]
    run_roots = selection.records.source.roots
    mapper = PathMapper(msgspec.structs.replace(view, roots=run_roots | view.roots))
    store = selection.staging.store
    imported = await load_import_details(CatalogClient(store), ContentClient(store), run.namespace)
    layout = await asyncio.to_thread(
        selection.describe_layout, mapper, [item.path for item in inputs], imported.layout
    )
    layout.root_directories = [
        *(imported.layout or FileLayout()).root_directories,
        *filter(None, [view.roots] if view.roots == run_roots else [run_roots, view.roots]),
    ]
    record = ImportDetails(selection.list_assumed_inputs(), inputs, selection.list_site_inputs(), layout)
    selection.gate.check_record(record)
    (details,) = await staging.contents.put([encode_record(record)])
    selection.blob_sizes |= (await staging.walk_contents([details]))[0]
    counts = (selection.task_count, selection.omitted_result_count)
    return Manifest(run.name, run.user, selection.checkpoint, details, selection.get_environment(), *counts)
