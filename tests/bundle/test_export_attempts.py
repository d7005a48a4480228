"""An export is not misled by what earlier exports left at its location."""

import asyncio

import pytest

from recell.bundle.errors import BundleAccessError
from recell.bundle.location import BundleLocation
from recell.bundle.manifest import MARKER_NAME
from recell.bundle.transfer import export_pack
from recell.bundle.writer import BundleWriter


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


@pytest.mark.xfail(strict=True, reason="an object store cannot revoke an upload that has passed its check")
def test_delayed_upload_does_not_reach_a_later_bundle(tmp_path):
    location = BundleLocation(f"memory://{tmp_path}")
    BundleWriter(location, "0" * 16)
    # The later export starts while the writer is paused at the end of its check.
    location.write_file("packs/excluded.pack", [b"excluded"], lambda: BundleWriter(location, "1" * 16))
    assert location.list_files("packs") == {}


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
