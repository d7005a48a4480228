"""`import -o` replaces nothing that the partner saves while it runs, and writes the notebook last."""

import asyncio
import errno
import os

import pytest

from recell.bundle.extraction import Extractor
from recell.bundle.reader import BundleReader
from recell.bundle.verification import load_checked_records
from recell.formats.errors import InvalidInputError
from recell.formats.trace import View

NAMES = ["analysis.ipynb", "helpers.py", "data/1.bin", "data/latest.bin"]


def extract_bundle(bundle_path, directory, change_directory):
    """Call `change_directory` between the check of `directory` and the extraction."""

    async def extract_files():
        reader = BundleReader(str(bundle_path))
        records, details = await load_checked_records(reader)
        extractor = Extractor(reader, records.source, details, View(str(directory), str(directory)), "import")
        (directory / "data").mkdir(parents=True, exist_ok=True)
        change_directory()
        await extractor.extract_files(lambda *_: None)

    asyncio.run(extract_files())


def refuse_link(*_):
    raise OSError(errno.EPERM, os.strerror(errno.EPERM))


@pytest.mark.parametrize("has_hard_links", [True, False])
def test_file_saved_during_an_import_is_kept(author, bundle_path, tmp_path, monkeypatch, has_hard_links):
    (author.directory / "data/latest.bin").symlink_to("1.bin")
    author.run(
        ["import helpers\nlen(open('data/1.bin', 'rb').read() + open('data/latest.bin', 'rb').read())"]
    )
    author.run_command("export", author.name, bundle_path, "--with-inputs")
    if not has_hard_links:
        monkeypatch.setattr(os, "link", refuse_link)
    for index, name in enumerate(NAMES):
        directory = tmp_path / f"partner-{index}"
        path = directory / name
        with pytest.raises(InvalidInputError, match=f"{name} exists with other content"):
            extract_bundle(bundle_path, directory, lambda path=path: path.write_text("own"))
        assert path.read_text() == "own"
        assert (directory / NAMES[0]).exists() == (name == NAMES[0])
        path.unlink()
        extract_bundle(bundle_path, directory, lambda: None)
        assert (directory / NAMES[-1]).read_bytes() == (author.directory / NAMES[-1]).read_bytes()

    path, content = tmp_path / "equal/helpers.py", (author.directory / "helpers.py").read_bytes()
    extract_bundle(bundle_path, path.parent, lambda: path.write_bytes(content))
    path.unlink()
    path.symlink_to("unmounted/helpers.py")
    with pytest.raises(InvalidInputError, match="exists with other content"):
        extract_bundle(bundle_path, path.parent, lambda: None)
    assert path.is_symlink()


def test_resumed_import_removes_its_temporary_files(author, bundle_path, tmp_path, monkeypatch):
    author.run(["len(open('data/1.bin', 'rb').read())"])
    author.run_command("export", author.name, bundle_path, "--with-inputs")
    directory = tmp_path / "partner"
    with monkeypatch.context() as patch:  # A killed import removes nothing.
        patch.setattr(os, "unlink", lambda path: None)
        extract_bundle(bundle_path, directory, lambda: None)
    assert list(directory.rglob(".*"))
    extract_bundle(bundle_path, directory, lambda: None)
    assert not list(directory.rglob(".*"))
