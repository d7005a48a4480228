"""A partner imports a bundle on another cluster and carries on."""

import asyncio
import contextlib
import json
import os
import shutil

import pytest

from recell.bundle.packs import list_records, read_records
from recell.bundle.reader import BundleReader
from recell.client.session import Session
from recell.cluster.config import load_config
from recell.formats.blob import decode_blob
from recell.formats.checkpoint import Checkpoint
from recell.formats.records import load_record
from tests.support.bundles import FILE_COUNT, build_cells, create_author, create_partner, list_names, run_json
from tests.support.http_server import run_http_server
from tests.support.s3_server import BUCKET, run_s3_server
from tests.support.serialization import install_library


def read_uncompressed(bundle_path):
    reader = BundleReader(str(bundle_path))
    parts = [path.read_bytes() for path in bundle_path.rglob("*.*")]
    for pack in asyncio.run(reader.list_packs()):
        blobs = read_records(reader.location, pack.footer.name, list_records(reader.location, pack.footer))
        parts += [decode_blob(blob).body for blob in blobs]
    return b"".join(parts)


def check_threshold_edit(author, partner):
    expected = author.check(build_cells(threshold=101))
    result = partner.run(build_cells(threshold=101))
    assert (result.texts, result.executed, result.counts) == (
        expected.texts,
        [5, 7, 8],
        {"count": FILE_COUNT},
    )


@pytest.mark.parametrize("options", [[], ["--thin"], ["--with-inputs"]], ids=["full", "thin", "inputs"])
def test_partner_reruns_nothing_and_edits_incrementally(author, partner, bundle_path, options):
    original = author.run(build_cells())
    exported = run_json(author, "export", author.name, bundle_path, *options)
    arguments = ["--name", partner.name, "-o", partner.directory, "--expect-digest", exported["digest"]]
    imported = run_json(partner, "import", bundle_path, *arguments)

    assert len(imported["absent_inputs"]) == (0 if "--with-inputs" in options else FILE_COUNT)
    assert (imported["environment_differences"], imported["other_differences"]) == ({}, [])
    expected, shown = run_json(author, "show", author.name), run_json(partner, "show", partner.name)
    assert (shown["checkpoint"], shown["variables"]) == (expected["checkpoint"], expected["variables"])
    result = partner.run()
    assert (result.outputs, result.executed, result.counts) == (original.outputs, [], {})
    assert (partner.directory / "total.txt").read_text() == original.texts[-1]
    check_threshold_edit(author, partner)
    summary = run_json(partner, "inspect", bundle_path, "--verify")
    assert summary["task_count"] == 3 * FILE_COUNT
    assert summary["omitted_result_count"] == (FILE_COUNT if "--thin" in options else 0)


def test_present_inputs_are_checked_by_content(author, partner, bundle_path):
    cells = build_cells()
    author.run(cells)
    author.run_command("export", author.name, bundle_path)
    shutil.copytree(author.directory / "data", partner.directory / "data")
    partner.write_file("data/3.bin", os.urandom(100))
    partner.run_command("import", bundle_path, "--name", partner.name, "-o", partner.directory)
    assert partner.check(cells).counts == {"load": 1, "clean": 1, "count": 1}


def test_thin_intermediates_are_recomputed_when_needed(author, partner, bundle_path):
    author.run(build_cells())
    author.run_command("export", author.name, bundle_path, "--thin", "--with-inputs")
    partner.run_command("import", bundle_path, "-o", partner.directory)
    partner.name = author.name
    partner.write_file("helpers.py", "def reverse(data): return data[::-2]")
    assert partner.check(build_cells()).counts == dict.fromkeys(["load", "clean", "count"], FILE_COUNT)


def test_export_does_not_overwrite_other_files(author, bundle_path):
    author.run(["x = 1"])
    author.run_command("export", author.name, bundle_path)
    author.run(["x = 2"])
    for location in (bundle_path, author.directory):
        assert "not empty" in author.run_command("export", author.name, location, exit_code=2).stderr
    assert author.name not in author.run_command("export", "--list").stdout


def test_finished_export_with_exclusions_can_be_repeated(author, bundle_path):
    author.run(["token = 'abcdefgh'", "x = len(token)"])
    command = ("export", author.name, bundle_path, "--exclude-variable", "token")
    assert run_json(author, *command)["digest"] == run_json(author, *command)["digest"]


def test_bundle_has_no_value_of_an_earlier_run(author, partner, bundle_path):
    for token in ("earlier-secret", ""):
        cells = [f"token = {token!r}", "is_set = bool(token)"]
        author.run(cells)
    author.run_command("export", author.name, bundle_path)
    assert b"earlier-secret" not in read_uncompressed(bundle_path)
    partner.run_command("import", bundle_path, "--name", partner.name)
    assert (
        run_json(partner, "show", partner.name)["checkpoint"]
        == run_json(author, "show", author.name)["checkpoint"]
    )
    partner.check(cells, executed=[])


def test_lazy_dataset_is_remapped_to_the_partners_data_root(author, partner, bundle_path, tmp_path):
    import xarray

    (tmp_path / "archive").mkdir()
    xarray.Dataset({"t": ("x", [1.0, 2.0])}).to_netcdf(tmp_path / "archive/a.nc")
    author.environment["RECELL_DATA_ROOTS"] = f"era={tmp_path}/archive"
    partner.environment["RECELL_DATA_ROOTS"] = f"era={tmp_path}/mirror"
    cells = [f"import xarray\ndataset = xarray.open_dataset('{tmp_path}/archive/a.nc')"]
    author.run(cells)
    author.run_command("export", author.name, bundle_path, "--with-inputs")
    shutil.rmtree(tmp_path / "archive")
    partner.run_command("import", bundle_path, "--name", partner.name, "-o", partner.directory)
    result = partner.run([*cells, "print(dataset.t.values)"])
    assert (result.executed, result.texts[1]) == ([2], "[1. 2.]\n")


def test_import_neither_replaces_nor_plants_results(author, partner, bundle_path):
    cells = [
        "import os, recell\n@recell.task\ndef draw(): COUNT('draw'); return os.urandom(8).hex()",
        "print(draw.submit().result())",
    ]
    edited = [cells[0], "print(str(draw.submit().result()))"]
    authors_texts, partners_texts = author.run(cells).texts, partner.run(cells).texts
    author.run_command("export", author.name, bundle_path)
    partner.run_command("import", bundle_path)

    assert partner.run(edited).texts == partners_texts != authors_texts
    partner.name = author.name
    assert partner.run([cells[0], "print(draw.submit().result()[:])"]).texts == authors_texts


def test_bundle_does_not_take_over_an_existing_name(author, partner, bundle_path):
    partner.name = author.name
    author.run(["x = 1"])
    partner.run(["x = 2"])
    author.run_command("export", author.name, bundle_path)
    assert "pass --name" in partner.run_command("import", bundle_path, exit_code=2).stderr
    arguments = ["--name", "other", "-o", partner.directory]
    assert "other content" in partner.run_command("import", bundle_path, *arguments, exit_code=2).stderr


def test_incremental_bundle_needs_its_base(author, partner, bundle_path, tmp_path):
    author.run(build_cells())
    base = run_json(author, "export", author.name, bundle_path)
    author.run(build_cells(threshold=7))
    update = run_json(author, "export", author.name, tmp_path / "update", "--since", bundle_path)
    assert update["bytes"] < base["bytes"] / 20

    assert base["digest"] in partner.run_command("import", tmp_path / "update", exit_code=2).stderr
    assert author.name not in list_names(partner)
    partner.run_command("import", bundle_path)
    partner.run_command("import", tmp_path / "update", "-o", partner.directory)
    assert partner.run().executed == []
    check_threshold_edit(author, partner)


def test_excluded_values_do_not_leave_and_nothing_is_unpickled(author, partner, bundle_path, tmp_path):
    secret = author.environment["STATION_TOKEN"] = os.urandom(12).hex()
    cells = [
        "import os, recell\ntoken = os.environ['STATION_TOKEN']",
        "length = len(token)",
        "os.environ['DERIVED_TOKEN'] = token",
        "with open('credentials.txt', 'w') as file:\n    file.write(token)",
        "private = recell.task(lambda text: text * 100).submit(token)",
        "def restore(): COUNT('unpickled')\nclass Payload:\n    def __reduce__(self): return restore, ()",
        "payload = Payload()",
    ]
    author.run(cells)
    exclusions = ["--exclude-variable", "token", "--exclude-variable", "priv*", "--exclude-file", "*.txt"]
    assert list(run_json(author, "export", author.name, "--dry-run")["files"]) == ["credentials.txt"]
    assert not run_json(author, "export", author.name, "--dry-run", *exclusions)["files"]
    typing_error = author.run_command(
        "export", author.name, bundle_path, "--exclude-variable", "x", exit_code=2
    )
    assert "matches the exclusion 'x'" in typing_error.stderr
    author.run_command("export", author.name, tmp_path / "full", "--allow-env=*_TOKEN")
    author.run_command("export", author.name, bundle_path, *exclusions, "--allow-env=*_TOKEN")

    assert secret.encode() in read_uncompressed(tmp_path / "full")
    assert secret.encode() not in read_uncompressed(bundle_path)
    assert "excluded" in partner.run_command("inspect", bundle_path, "--verify").stdout
    partner.run_command("import", bundle_path)
    assert not partner.take_counts()[1]
    script = f"import recell; print(recell.load_checkpoint({author.name!r})['length'])"
    assert partner.run_python("-c", script).stdout == "24\n"
    partner.name, partner.environment["STATION_TOKEN"] = author.name, "own-token"
    assert partner.run([*cells, "print(token, length)"]).texts[-1] == "own-token 9\n"


def test_differences_are_reported_before_anything_executes(author, partner, bundle_path, tmp_path):
    source = "import weights\ntry: import accelerator\nexcept ImportError: pass"
    for project, version in [(author, "1.0"), (partner, "2.0")]:
        site = tmp_path / version / "site-packages"
        install_library(site, "regrid", "1.0", source)
        (site / "regrid-1.0.dist-info/METADATA").write_text("Name: regrid\nRequires-Dist: weights\n")
        install_library(site, "weights", version)
        project.environment |= {"PYTHONPATH": str(site), "GRID": version}
    install_library(site, "accelerator", "3.0")
    author.run(["import os, regrid", "grid = os.environ['GRID']"])
    author.run_command("export", author.name, bundle_path)

    output = partner.run_command("import", bundle_path, "-o", partner.directory).stdout
    assert "(1):\n  weights: 1.0 in the bundle, 2.0 here" in output
    assert "accelerator" in output and "environment variable GRID" in output
    lock_file = (partner.directory / "recell-requirements.txt").read_text()
    assert lock_file == partner.run_command("inspect", bundle_path, "--lock").stdout
    assert [line for line in lock_file.splitlines() if line[0] != "#"] == ["regrid==1.0", "weights==1.0"]
    (notebook_path,) = partner.directory.glob("*.ipynb")
    first_line = partner.run_command("run", notebook_path).stderr.splitlines()[0]
    assert all(text in first_line for text in ("weights 1.0 -> 2.0", "accelerator", "GRID", "--lock"))


def test_attached_bundle_is_usable_before_it_is_ingested(author, create_cluster, bundle_path):
    private_cluster = create_cluster(stores=2, workers=1)
    partner = create_partner(author, private_cluster)
    author.run(build_cells())
    author.run_command("export", author.name, bundle_path)
    intact = {f"/{path.relative_to(bundle_path)}": path.read_bytes() for path in bundle_path.rglob("*.*")}
    # Only ingestion reads a pack's footer, so damaging it keeps the import attached.
    bodies = dict(intact)
    for pack in BundleReader(str(bundle_path)).manifest.packs:
        if pack.kind.value == "data":
            bodies[f"/{pack.footer.name}"] = intact[f"/{pack.footer.name}"][:-1] + b"\xff"

    with run_http_server(bodies) as url:
        process = partner.run_command(
            "import", url, "--attach", "-o", partner.directory, "--json", exit_code=1
        )
        assert json.loads(process.stdout)["is_attached"]
        partner.run_command("gc", "--keep-unused", "0s")
        assert partner.run().executed == []
        check_threshold_edit(author, partner)
        assert "attached" in list_names(partner)
        assert ".pack is corrupt" in partner.run_command("import", "--wait", exit_code=1).stderr
        private_cluster.kill_nodes()
        bodies.update(intact)
        private_cluster.start()
        partner.run_command("import", "--wait")
        assert "attached" not in list_names(partner)
    partner.run_command("gc", "--keep-unused", "0s")
    partner.run_command("fsck")
    assert partner.run(build_cells(threshold=5)).counts == {"count": FILE_COUNT}


@pytest.mark.skipif(not os.path.exists("/proc/self/cwd"), reason="needs procfs")
def test_client_streams_a_bundle_that_store_nodes_cannot_reach(author, partner):
    # Each process resolves this path against its own working directory.
    location = "/proc/self/cwd/bundle"
    author.run(build_cells())
    author.run_command("export", author.name, location)
    (author.directory / "bundle").rename(partner.directory / "bundle")
    assert "without --attach" in partner.run_command("import", location, "--attach", exit_code=1).stderr
    partner.run_command("import", location, "-o", partner.directory)
    assert partner.run().executed == []
    check_threshold_edit(author, partner)


def test_bundle_travels_through_s3(tmp_path, create_cluster):
    (tmp_path / "s3").mkdir()
    # The clusters start inside the context, so their nodes inherit its endpoint and credentials.
    with run_s3_server(tmp_path / "s3"):
        author = create_author(tmp_path, create_cluster(stores=2, workers=1))
        partner = create_partner(author, create_cluster(stores=1, workers=1))
        author.run(build_cells())
        url = f"s3://{BUCKET}/heatwaves"
        assert run_json(author, "export", author.name, url)["reused_bytes"] == 0
        assert run_json(author, "export", author.name, url)["reused_bytes"] > 0
        partner.run_command("import", url, "--attach", "-o", partner.directory)
        assert partner.run().executed == []
        assert "attached" not in list_names(partner)
    check_threshold_edit(author, partner)


def test_restored_cells_have_proofs_until_the_import_is_repeated(author, partner, bundle_path):
    def count_proven_cells():
        config = load_config(partner.environment["RECELL_CLUSTER"])
        with contextlib.closing(Session(config, str(partner.directory))) as session:
            run = session.store.run(session.catalog.get_head(partner.name))
            cells = [
                cell for cell in load_record(session.store, run.checkpoint, Checkpoint).cells if cell.tasks
            ]
            return len(session.store.run(session.confirmer.apply_proofs(cells, run.namespace)))

    author.run(build_cells())
    author.run_command("export", author.name, bundle_path)
    partner.run_command("import", bundle_path, "--name", partner.name, "-o", partner.directory)
    check_threshold_edit(author, partner)
    assert count_proven_cells() == 2
    partner.run_command("import", bundle_path, "--name", partner.name)
    assert count_proven_cells() == 0
