"""A damaged or unsafe bundle is refused with its cause, and nothing is committed."""

import asyncio
import json
import os
import random
import shutil

import pytest

from recell.bundle.location import BundleLocation
from recell.bundle.manifest import Manifest
from recell.bundle.reader import BundleReader
from recell.bundle.verification import verify_bundle
from recell.bundle.writer import BundleWriter
from recell.cluster.imports import ImportDetails
from recell.formats.checkpoint import Checkpoint, IndexedEntry
from recell.formats.content import INLINE_TAG, make_stored_content
from recell.formats.entry import Entry, EntryKind
from recell.formats.errors import InvalidInputError
from recell.formats.merkle import build_tree
from recell.formats.records import encode_record
from recell.formats.trace import EffectKind, Effects, FileEffect
from recell.notebook.records import NotebookSource
from tests.support.bundles import build_cells, create_author, list_names


@pytest.fixture(scope="module")
def intact_bundle(tmp_path_factory, cluster):
    author = create_author(tmp_path_factory.mktemp("author"), cluster)
    author.run(build_cells())
    author.run_command("export", author.name, author.root / "bundle")
    return author.root / "bundle"


def flip_bit(path, offset=None, bit=0):
    data = bytearray(path.read_bytes())
    data[len(data) // 2 if offset is None else offset] ^= 1 << bit
    path.write_bytes(data)


def truncate_file(path):
    os.truncate(path, path.stat().st_size - 10)


def increment_version(path):
    path.write_text(json.dumps(json.loads(path.read_text()) | {"format_version": 2}))


def check_refused(partner, bundle_path, cause, *options):
    arguments = ["--name", partner.name, "-o", partner.directory, *options]
    message = partner.run_command("import", bundle_path, *arguments, exit_code=2).stderr
    assert cause in message.replace(str(bundle_path), "") and "Traceback" not in message
    assert partner.name not in list_names(partner)
    assert not list(partner.directory.iterdir())


@pytest.mark.parametrize(
    ("pattern", "damage", "cause"),
    [
        ("packs/*", truncate_file, "truncated"),
        ("packs/*", flip_bit, "corrupt"),
        ("packs/*", os.unlink, "is missing"),
        ("index/*.entries", flip_bit, "corrupt"),
        ("index/*.contents", flip_bit, "corrupt"),
        ("manifest.json", flip_bit, "corrupt"),
        ("manifest.json", truncate_file, "truncated"),
        ("manifest.json", os.unlink, "incomplete"),
        ("manifest.json", increment_version, "upgrade recell"),
    ],
)
def test_damaged_bundle_is_refused(intact_bundle, partner, bundle_path, pattern, damage, cause):
    shutil.copytree(intact_bundle, bundle_path)
    damage(max(bundle_path.glob(pattern), key=os.path.getsize))
    check_refused(partner, bundle_path, cause)


def test_unexpected_digest_is_refused(intact_bundle, partner):
    check_refused(partner, intact_bundle, "not the expected", "--expect-digest", "0" * 64)


def test_any_flipped_bit_fails_verification(intact_bundle, bundle_path):
    shutil.copytree(intact_bundle, bundle_path)
    rng = random.Random(0)
    for path in bundle_path.rglob("*.*"):
        size = path.stat().st_size
        for offset in [*range(0, 90, 3), *range(size - 40, size, 3), *rng.sample(range(size), 15)]:
            bit = rng.randrange(8)
            flip_bit(path, offset, bit)
            with pytest.raises(InvalidInputError):
                asyncio.run(verify_bundle(BundleReader(str(bundle_path))))
            flip_bit(path, offset, bit)


def write_crafted_bundle(path, source=None, effect=None, input_file=None, result=INLINE_TAG):
    """Write a bundle with valid digests. Its records are small enough to be inline."""

    def encode_inline(record):
        return build_tree(encode_record(record)).content

    checkpoint = encode_inline(Checkpoint([], [], encode_inline(source) if source else b""))
    details = encode_inline(ImportDetails([], [input_file] if input_file else []))
    entry = Entry(b"", result, effects=encode_inline(Effects([effect] if effect else [])))
    writer = BundleWriter(BundleLocation(str(path)), "crafted")
    writer.write_entries([IndexedEntry(EntryKind.TASK, bytes(32), entry)])
    writer.finish_bundle(Manifest("crafted", "author", checkpoint, details, {}))


@pytest.mark.parametrize(
    "parts",
    [
        {"source": NotebookSource("../a.ipynb", b'{"metadata": {}}')},
        {"source": NotebookSource("a.ipynb", b'{"metadata": {}}', modules={"lib/../../a.py": b""})},
        {"input_file": FileEffect(EffectKind.WRITE, "./../a", INLINE_TAG)},
        {"effect": FileEffect(EffectKind.WRITE, "~/recell-test-file", INLINE_TAG)},
        {"effect": FileEffect(EffectKind.WRITE, "/recell-test-file", INLINE_TAG)},
        {"effect": FileEffect(EffectKind.DELETE, "./.")},
        {"effect": FileEffect(EffectKind.SYMLINK, "./link", INLINE_TAG + b"..")},
    ],
)
def test_escaping_path_is_refused(partner, bundle_path, parts):
    write_crafted_bundle(bundle_path, **parts)
    check_refused(partner, bundle_path, "escapes its root")


def test_entry_without_its_content_is_refused(partner, bundle_path):
    write_crafted_bundle(bundle_path, result=make_stored_content(os.urandom(32), 1000))
    check_refused(partner, bundle_path, "lacks 1 blob")
