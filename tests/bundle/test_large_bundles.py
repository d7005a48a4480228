"""Bundles whose pack list and task entries are too large to read while attaching. The limits are lowered."""

import asyncio
import contextlib
import itertools
import os
import shutil
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from recell.bundle import attachment
from recell.bundle.manifest import PackKind
from recell.bundle.packs import list_records, read_records
from recell.bundle.reader import BundleReader
from recell.cluster.blocking_store import BlockingStore
from recell.cluster.catalog_messages import ImportRecord
from recell.cluster.coordinator_factory import open_coordinator
from recell.formats.content import make_stored_content
from recell.formats.errors import ContentMissingError
from tests.support.bundles import FILE_COUNT, build_cells, create_partner
from tests.support.cluster import wait_until

COMMAND = """
from recell.bundle import importer, writer
from recell.cli.main import main

importer.MAX_EAGER_ENTRY_SIZE, writer.SAMPLE_PACK_COUNT, writer.PACK_SIZE = 0, 1, 2**20
main()
"""


@pytest.fixture
def reader(author, bundle_path):
    author.run(build_cells())
    author.run_python("-c", COMMAND, "export", author.name, bundle_path)
    return BundleReader(str(bundle_path))


def test_missing_pack_that_the_manifest_does_not_name_is_refused(reader, partner, bundle_path):
    pack, *_ = set(asyncio.run(reader.list_packs())) - set(reader.manifest.packs)
    (bundle_path / pack.footer.name).unlink()
    assert f"{pack.footer.name} is missing" in partner.run_command("import", bundle_path, exit_code=2).stderr


def test_tasks_wait_for_the_entries_of_an_attached_bundle(reader, author, create_cluster, bundle_path):
    partner = create_partner(author, create_cluster(stores=2, workers=1))
    intact = {path: path.read_bytes() for path in bundle_path.glob("index/*.entries")}
    for path, data in intact.items():
        path.write_bytes(bytes(len(data)))
    arguments = ["--attach", "--name", partner.name, "-o", partner.directory]
    partner.run_python("-c", COMMAND, "import", bundle_path, *arguments, exit_code=1)
    assert partner.run().executed == []
    assert "corrupt" in partner.run_command("invalidate", partner.name, "--cell", 4, exit_code=2).stderr
    partner.run_command("gc", "--keep-unused", "0s")

    for path, data in intact.items():
        path.write_bytes(data)
    result = partner.run([*build_cells(), "print(len(clean.map(load.map(paths)).result()))"])
    assert (result.texts[-1], result.counts) == (f"{FILE_COUNT}\n", {})
    partner.run_command("import", "--wait")
    partner.run_command("fsck")


def test_ingestion_stops_once_its_import_is_removed(cluster, monkeypatch):
    monkeypatch.setattr(attachment, "RECORD_CHECK_INTERVAL", 0.01)
    monkeypatch.setattr(attachment, "ingest_entries", lambda *arguments: asyncio.Event().wait())
    config, record = cluster.config, ImportRecord("removed", "name", "location", is_attached=True)

    async def index_entries():
        with contextlib.closing(open_coordinator(config.coordinator, config.cluster_id)) as coordinator:
            await attachment.Attachment(config, coordinator, None, record).index_entries()
            assert await attachment.find_import(coordinator, record.namespace) is None

    asyncio.run(index_entries())


def test_attached_update_waits_for_its_attached_base(reader, author, create_cluster, bundle_path, tmp_path):
    partner = create_partner(author, create_cluster(stores=1, workers=1))
    author.run(build_cells(threshold=7))
    author.run_command("export", author.name, tmp_path / "update", "--since", bundle_path)
    path = max(bundle_path.glob("packs/*"), key=lambda item: item.stat().st_size)
    intact = path.read_bytes()
    path.write_bytes(bytes(len(intact)))
    for location in (bundle_path, tmp_path / "update"):
        assert "corrupt" in partner.run_command("import", location, "--attach", exit_code=1).stderr
    assert "corrupt" in partner.run_command("import", "--wait", exit_code=1).stderr
    path.write_bytes(intact)
    partner.run_command("import", "--wait")
    partner.run_command("fsck")


def test_removed_attached_bundle_does_not_turn_unrelated_misses_into_errors(
    reader, author, create_cluster, bundle_path
):
    cluster = create_cluster(stores=1, workers=1)
    path = max(bundle_path.glob("packs/*"), key=lambda item: item.stat().st_size)
    path.write_bytes(bytes(path.stat().st_size))  # Keeps the bundle attached.
    create_partner(author, cluster).run_command("import", bundle_path, "--attach", exit_code=1)
    shutil.rmtree(bundle_path)
    content = make_stored_content(os.urandom(32), 1000)
    with contextlib.closing(BlockingStore(cluster.config)) as store:
        assert store.find_missing([content]) == [content]
        with pytest.raises(ContentMissingError):
            store.get([content])


def read_data_packs(bundle_path):
    """Return the blobs of each data pack by its path. Their digests decide which blobs share a pack."""
    reader = BundleReader(str(bundle_path))
    footers = [pack.footer for pack in asyncio.run(reader.list_packs()) if pack.kind is PackKind.DATA]
    return {
        bundle_path / item.name: read_records(reader.location, item.name, list_records(reader.location, item))
        for item in footers
    }


MARK_START = "open('started', 'w').close()\n"
READ_IN_KERNEL = "print(block.result()[:8])"
READ_IN_TASK = "print(recell.task(lambda data: data[:8]).submit(block).result())"


# The variable `block` links to the root of the result, and that links to the chunks.
@pytest.mark.parametrize(
    ("ingested_depth", "new_cells"),
    [
        pytest.param(0, [MARK_START, READ_IN_KERNEL], id="variable"),
        pytest.param(1, [MARK_START + READ_IN_KERNEL], id="root_in_kernel"),
        pytest.param(1, [MARK_START + READ_IN_TASK], id="root_in_task"),
        pytest.param(2, [MARK_START + READ_IN_KERNEL], id="chunks_in_kernel"),
        pytest.param(2, [MARK_START + READ_IN_TASK], id="chunks_in_task"),
    ],
)
def test_run_waits_for_an_absent_attached_bundle(
    author, create_cluster, bundle_path, tmp_path, ingested_depth, new_cells
):
    cells = [
        "import os, recell",
        "block = recell.task(lambda: COUNT('draw') and os.urandom(30_000_000)).submit()",
    ]
    author.run(cells)
    author.run_command("export", author.name, bundle_path)
    cells += new_cells
    expected = author.run(cells).texts[-1]
    cluster = create_cluster(stores=1, workers=1)
    partner = create_partner(author, cluster)
    shutil.copytree(bundle_path, tmp_path / "intact")
    packs = read_data_packs(bundle_path)
    for path in packs:
        path.write_bytes(bytes(path.stat().st_size))  # Keeps the bundle attached.
    partner.run_command("import", bundle_path, "--attach", "--name", partner.name, exit_code=1)
    *chunks, variable, root = sorted(itertools.chain(*packs.values()), key=lambda blob: len(blob.children))
    with contextlib.closing(BlockingStore(cluster.config)) as store:
        for blobs in [[variable], [root, *chunks[::2]]][:ingested_depth]:
            store.run(store.client.put_blobs(blobs))
    cluster.stop()
    shutil.rmtree(bundle_path)
    cluster.start()

    with ThreadPoolExecutor() as executor:
        run = executor.submit(partner.run, cells)
        wait_until((partner.directory / "started").exists, background=run)
        assert not wait([run], timeout=5).done, run.result()
        (tmp_path / "intact").rename(bundle_path)
    assert (run.result().texts[-1], run.result().counts) == (expected, {})
