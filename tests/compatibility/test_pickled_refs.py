"""Release 0.2.0 did not link the value of a Ref that a variable holds as the bytes of a pickle.

That release wrote the fixture: `python -m tests.compatibility.test_pickled_refs`.
"""

import asyncio
import pickle
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest

from recell.cluster.content_client import ContentClient
from recell.cluster.reachability import scan_legacy_values
from recell.formats.blob import encode_blob
from recell.formats.cell_links import find_pickled_contents
from recell.formats.content import Payload, make_stored_content
from recell.formats.merkle import CHUNK_SIZE, build_tree
from tests.compatibility.test_unlinked_contents import (
    NOTEBOOK_NAME,
    create_fixture,
    create_fixture_project,
    extract_cluster,
)

STORE_PATH = Path(__file__).with_name("pickled-refs-0.2.0.tar.xz")
CELLS = [
    "import pickle, recell",
    "single = pickle.dumps(recell.put('a' * 2000))",
    "several = pickle.dumps(recell.RefList([recell.put(f'{index:02}' * 1000) for index in range(20)]))",
    "large = [pickle.dumps(recell.put('b' * 2000)), bytes(3_000_000)]",
    "returned = recell.task(lambda: pickle.dumps(recell.put('c' * 2000))).submit()",
    "stored = recell.task(lambda: pickle.dumps([recell.put('d' * 2000), bytes(1000)])).submit()",
]
EXPRESSIONS = [
    "loads(state['single'])",
    "loads(state['several'])[19]",
    "loads(state['large'][0])",
    "loads(state['returned'].result())",
    "loads(state['stored'].result())[0]",
]


@pytest.fixture(scope="module")
def collected_project(tmp_path_factory):
    directory = tmp_path_factory.mktemp("pickled-refs")
    cluster = extract_cluster(STORE_PATH, directory / "cluster")
    try:
        cluster.start()
        project = create_fixture_project(directory / "author", cluster)
        project.run_command("gc", "--keep-unused", "0s")
        project.run_command("fsck")
        yield project
    finally:
        cluster.destroy()


@pytest.mark.parametrize("expression", EXPRESSIONS)
def test_gc_keeps_the_value_of_a_pickled_ref(collected_project, expression):
    check_ref_value(collected_project, expression)


def test_export_includes_the_value_of_a_pickled_ref(collected_project, create_cluster, tmp_path):
    collected_project.run_command("export", NOTEBOOK_NAME, tmp_path / "bundle")
    partner = create_fixture_project(tmp_path / "partner", create_cluster(stores=1, workers=0))
    partner.run_command("import", tmp_path / "bundle")
    for expression in EXPRESSIONS:
        check_ref_value(partner, expression)


@pytest.mark.parametrize("missing_index", [0, 1])
def test_scan_finds_the_refs_beside_a_missing_chunk(missing_index):
    expected = [make_stored_content(bytes([index]) * 32, 2000) for index in range(3)]
    data = b"".join(pickle.dumps(content).ljust(CHUNK_SIZE, b"x") for content in expected)
    tree = build_tree(Payload([data]))
    blobs = {
        node.digest: encode_blob(node)
        for node in tree.nodes
        if expected[missing_index] not in bytes(node.body)
    }

    async def get_blobs(digests):
        return [blobs.get(digest) for digest in digests]

    contents = ContentClient(SimpleNamespace(get_blobs=get_blobs))
    assert asyncio.run(scan_legacy_values(contents, [tree.content])) == {*expected} - {
        expected[missing_index]
    }


@pytest.mark.parametrize("protocol", range(pickle.HIGHEST_PROTOCOL + 1))
def test_scan_finds_the_contents_of_a_ref_and_a_list_under_every_protocol(protocol):
    """A Ref pickled its content as bytes, and a RefList all of them as one MessagePack array."""
    digests = [*(bytes([value]) * 32 for value in range(256)), bytes(range(32)), b"\\u0041\\\\" * 4]
    contents = [make_stored_content(digest, 2000) for digest in digests]
    for value in (contents, msgspec.msgpack.encode(contents)):
        assert set(find_pickled_contents(pickle.dumps(value, protocol))) >= set(contents)


def check_ref_value(project, expression):
    script = (
        f"import recell\nfrom pickle import loads\nstate = recell.load_checkpoint({NOTEBOOK_NAME!r})\n"
        f"print(len({expression}.result()))"
    )
    assert project.run_python("-c", script).stdout == "2000\n"


if __name__ == "__main__":
    create_fixture(STORE_PATH, CELLS)
