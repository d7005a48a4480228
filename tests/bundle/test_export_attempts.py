"""An export is not misled by what earlier exports left at its location."""

import asyncio
import contextlib
import io
from unittest import mock

import fsspec
import pytest

from recell.bundle.errors import BundleAccessError
from recell.bundle.exporter import Exporter
from recell.bundle.location import MARKER_NAME, BundleLocation
from recell.bundle.manifest import Manifest
from recell.bundle.reader import BundleReader
from recell.bundle.selection import ExportOptions
from recell.bundle.transfer import EXPORT_PACK, export_pack
from recell.bundle.writer import BundleWriter
from recell.cluster.blocking_store import BlockingStore
from recell.cluster.catalog_client import CatalogClient
from recell.formats.errors import ClusterUnavailableError, InvalidInputError
from recell.formats.merkle import StreamTree
from recell.tracing.view import capture_view


def test_bundle_is_not_its_own_base_under_another_path(author, partner, bundle_path, tmp_path):
    author.run(["import os\nensemble = os.urandom(3_000_000)"])
    author.run_command("export", author.name, bundle_path)
    (link := tmp_path / "latest").symlink_to(bundle_path)
    refusal = author.run_command("export", author.name, bundle_path, "--since", link, exit_code=2)
    assert "its own base" in refusal.stderr
    partner.run_command("import", bundle_path)


def test_store_node_refuses_the_marker_of_an_earlier_attempt(bundle_path):
    location = BundleLocation(str(bundle_path))
    BundleWriter(location, "0" * 16)
    earlier_marker = (bundle_path / MARKER_NAME).read_bytes()
    request = BundleWriter(location, "0" * 16)._create_request([])
    (bundle_path / MARKER_NAME).write_bytes(earlier_marker)
    with pytest.raises(BundleAccessError, match="does not belong"):
        asyncio.run(export_pack(None, request))


def test_superseded_writer_changes_nothing(bundle_path):
    location = BundleLocation(str(bundle_path))
    superseded = BundleWriter(location, "0" * 16)
    for name in ("manifest.json.0.tmp", "index/0.entries.0.tmp", "packs/0.pack.0.tmp"):
        (bundle_path / name).write_bytes(b"unfinished")
    writer = BundleWriter(location, "0" * 16)
    manifest = Manifest("name", "author", b"", b"", {})
    writer.write_entries([])
    writer.finish_bundle(manifest)
    writer.remove_marker()
    files = {path: path.read_bytes() for path in bundle_path.rglob("*") if path.is_file()}
    assert b"unfinished" not in files.values()
    for write_files in (
        lambda: superseded.write_inputs(StreamTree(io.BytesIO(b"excluded" * 1000))),
        lambda: superseded.write_entries([]),
        lambda: superseded.finish_bundle(manifest),
    ):
        with pytest.raises(BundleAccessError, match="does not belong"):
            write_files()
    assert {path: path.read_bytes() for path in bundle_path.rglob("*") if path.is_file()} == files


@pytest.mark.parametrize("fault", [None, ClusterUnavailableError, InterruptedError])
def test_object_store_path_is_not_reused_while_an_upload_may_reach_it(author, cluster, tmp_path, fault):
    url = f"memory://{tmp_path}"  # Store nodes cannot reach it, so the client writes the packs.
    author.run(["import os\nrecords, mean = os.urandom(100_000), os.urandom(100_000)"])

    async def export_bundle(**options):
        exporter = Exporter(store.client, author.name, url, ExportOptions(**options), view)
        head = await CatalogClient(store.client).get_head(author.name)
        await exporter.export_run(await exporter.find_pinned_run() or await exporter.pin_run(head), print)

    async def call_node(address, method, *arguments, **options):
        if fault and method is EXPORT_PACK:
            raise fault("the node is paused")
        return await call(address, method, *arguments, **options)

    view = capture_view(str(author.directory))
    with contextlib.closing(BlockingStore(cluster.config)) as store:
        call = store.client.connections.call
        with (
            mock.patch.object(store.client.connections, "call", call_node),
            contextlib.suppress(InterruptedError),
        ):
            store.run(export_bundle())
        fsspec.filesystem("memory").rm(url, recursive=True)
        with (
            pytest.raises(InvalidInputError, match="may still arrive") if fault else contextlib.nullcontext()
        ):
            store.run(export_bundle(excluded_variables=["records"]))
        assert bool(BundleLocation(url).list_files()) == (fault is None)
        if fault is InterruptedError:
            store.run(export_bundle())
            assert BundleReader(url).manifest.name == author.name


def test_refused_export_does_not_pin_its_checkpoint(author, partner, bundle_path):
    author.write_file("station.txt", "999")
    author.run(["print(open('station.txt').read())"])
    author.write_file("station.txt", "35")
    command = ("export", author.name, bundle_path, "--with-inputs")
    assert "changed after" in author.run_command(*command, exit_code=1).stderr
    author.run()
    author.run_command(*command)
    partner.run_command("import", bundle_path, "-o", partner.directory)
    assert partner.run().texts == ["35\n"]


def test_cell_with_invalidated_tasks_is_not_mixed_with_their_new_results(author, partner, bundle_path):
    definition = f"import os, recell\n@recell.task\ndef draw():\n    return {author.name!r}, os.urandom(8)"
    cells = [definition, "first = draw.submit().result()", "second = draw.submit().result()"]
    author.run(cells)
    author.run_command("invalidate", author.name, "--cell", 3)
    assert "2 cell(s)" in author.run_command("export", author.name, bundle_path).stderr
    partner.run_command("import", bundle_path, "-o", partner.directory)
    assert partner.run([*cells, "print(first == second == draw.submit().result())"]).texts[-1] == "True\n"
