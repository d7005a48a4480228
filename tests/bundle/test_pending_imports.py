"""Attached imports, whose checkpoints are pending until their results are copied."""

import asyncio
import contextlib
import shutil

import pytest

from recell.bundle.attachment import wait_until_durable
from recell.bundle.manifest import PackKind
from recell.bundle.packs import list_records
from recell.bundle.reader import BundleReader
from recell.cluster.blocking_store import BlockingStore
from recell.formats.errors import RecellError
from tests.support.bundles import create_partner

CELLS = [
    "import random, zlib, recell",
    "blocks = recell.task(lambda seed: COUNT('draw') and random.Random(seed).randbytes(2**22)).map(range(3))",
]


def damage_record(bundle_path):
    """Flip one bit in the largest record of the bundle."""
    reader = BundleReader(str(bundle_path))
    footers = [pack.footer for pack in asyncio.run(reader.list_packs()) if pack.kind is PackKind.DATA]
    size, offset, name = max(
        (item.size, item.offset, footer.name)
        for footer in footers
        for item in list_records(reader.location, footer)
    )
    data = bytearray((bundle_path / name).read_bytes())
    data[offset + size // 2] ^= 1
    (bundle_path / name).write_bytes(data)


@pytest.fixture
def attach_damaged_bundle(author, create_cluster, bundle_path):
    def attach_bundle(cells, earlier_cells=None):
        partner = create_partner(author, create_cluster(stores=1, workers=1))
        if earlier_cells:
            partner.run(earlier_cells)
        author.run(cells)
        author.run_command("export", author.name, bundle_path)
        damage_record(bundle_path)
        process = partner.run_command("import", bundle_path, "--attach", "--name", partner.name, exit_code=1)
        assert "corrupt" in process.stderr
        assert "corrupt" in partner.run_command("import", "--wait", exit_code=1).stderr
        return partner

    return attach_bundle


@pytest.mark.parametrize(
    "new_cell",
    [
        "print(sum(map(zlib.crc32, blocks.result())))",
        "print(recell.task(lambda data: zlib.crc32(data)).map(blocks).result())",
    ],
)
def test_damaged_result_is_recomputed_and_completes_the_import(
    author, attach_damaged_bundle, bundle_path, new_cell
):
    partner = attach_damaged_bundle(CELLS)
    result = partner.run([*CELLS, new_cell])
    assert (result.texts[-1], result.counts) == (author.run([*CELLS, new_cell]).texts[-1], {"draw": 1})
    partner.run_command("import", "--wait")
    shutil.rmtree(bundle_path)
    assert "pending" not in partner.run_command("log", partner.name).stdout
    partner.run_command("fsck")


def test_attach_succeeds_only_once_the_bundle_is_not_needed(author, attach_damaged_bundle, tmp_path):
    partner = attach_damaged_bundle(CELLS)  # This import stays attached, and must not affect the next one.
    author.run([CELLS[0], CELLS[1].replace("range(3)", "range(3, 13)")])
    author.run_command("export", author.name, tmp_path / "intact")
    name = f"{partner.name}-second"
    stdout = partner.run_command("import", tmp_path / "intact", "--attach", "--name", name).stdout
    shutil.rmtree(tmp_path / "intact")
    assert stdout.index("usable now") < stdout.index("Committed")
    assert "pending" not in partner.run_command("log", name).stdout
    source = f"import recell; print(sum(map(len, recell.load_checkpoint({name!r})['blocks'].result())))"
    assert partner.run_python("-c", source).stdout == f"{10 * 2**22}\n"


def test_waiting_for_a_removed_import_fails(cluster):
    with (
        contextlib.closing(BlockingStore(cluster.config)) as store,
        pytest.raises(RecellError, match="cancelled"),
    ):
        store.run(wait_until_durable(store.client, print, "removed"))


def test_damaged_variable_is_recomputed(author, attach_damaged_bundle):
    cells = [CELLS[0], "data = random.Random(0).randbytes(2**22)", "print(zlib.crc32(data))"]
    partner = attach_damaged_bundle(cells[:2])
    assert partner.run(cells).texts[-1] == author.run(cells).texts[-1]


def test_prune_keeps_the_committed_run_before_an_attached_one(attach_damaged_bundle):
    partner = attach_damaged_bundle(CELLS, ["value = 7"])
    partner.run_command("prune", partner.name, "--keep", 1)
    assert partner.run_command("log", partner.name).stdout.count("pending") == 1
    source = f"import recell; print(recell.load_checkpoint({partner.name + '~1'!r})['value'])"
    assert partner.run_python("-c", source).stdout == "7\n"


def test_checkpoint_stays_uncommitted_until_its_bundle_returns(author, create_cluster, bundle_path, tmp_path):
    partner = create_partner(author, create_cluster(stores=1, workers=1))
    author.run(CELLS)
    author.run_command("export", author.name, bundle_path)
    shutil.copytree(bundle_path, tmp_path / "intact")
    damage_record(bundle_path)  # Keeps the bundle attached.
    result = partner.run_command(
        "import", bundle_path, "--attach", "--name", partner.name, "-o", partner.directory, exit_code=1
    )
    assert "is pending" in result.stdout
    (notebook_path,) = partner.directory.glob("*.ipynb")
    shutil.rmtree(bundle_path)
    assert "is pending" in partner.run_command("run", notebook_path, "--name", partner.name).stderr
    for arguments in (["list"], ["log", partner.name], ["show", partner.name]):
        assert "(attached, pending)" in partner.run_command(*arguments).stdout
    (tmp_path / "intact").rename(bundle_path)
    partner.run_command("import", "--wait")
    shutil.rmtree(bundle_path)
    assert "pending" not in partner.run_command("log", partner.name).stdout
    result = partner.run([*CELLS, "print(sum(map(len, blocks.result())))"])
    assert (result.texts[-1], result.counts) == (f"{3 * 2**22}\n", {})


def test_second_import_is_independent_of_a_pending_one(attach_damaged_bundle, author, tmp_path):
    partner = attach_damaged_bundle(cells := [*CELLS, "import os\nprint(os.urandom(8).hex())"])
    author.run_command("export", author.name, tmp_path / "intact")
    partner.run_command("import", tmp_path / "intact", "--name", second_name := f"{partner.name}-second")
    partner.run_command("invalidate", partner.name, "--cell", 3)
    partner.run(cells)
    partner.name = second_name
    assert partner.run(cells).texts[-1] == author.run().texts[-1]


def test_import_does_not_inherit_the_results_of_a_removed_one(author, create_cluster, bundle_path):
    partner = create_partner(author, create_cluster(stores=1, workers=1))
    expected = author.run(["import os\nprint(os.urandom(8).hex())"]).texts
    author.run_command("export", author.name, bundle_path)
    for _ in range(2):
        partner.run_command("import", bundle_path, "--name", partner.name, "-o", partner.directory)
        assert partner.run().texts == expected
        partner.run_command("invalidate", partner.name, "--cell", 1)
        assert partner.run().texts != expected
        partner.run_command("delete", partner.name)
        partner.run_command("gc")
