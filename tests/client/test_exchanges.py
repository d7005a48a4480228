"""A store node makes a client's consecutive requests in one round trip, and keeps their order."""

import contextlib
import os

import msgspec
import pytest

from recell.client.session import Session, get_session
from recell.cluster import forwarding
from recell.cluster.blocking_store import BlockingStore
from recell.cluster.catalog_messages import RENEW_SESSION
from recell.cluster.exchanges import RUN_EXCHANGE
from recell.formats.checkpoint import Checkpoint, encode_checkpoint
from recell.formats.content import Payload
from recell.formats.entry import Entry
from recell.formats.errors import (
    ClusterUnavailableError,
    ContentMissingError,
    InvalidInputError,
    SessionExpiredError,
)
from recell.formats.merkle import CHUNK_SIZE, build_tree
from recell.formats.records import load_record
from recell.notebook.cell_index import CellIndex, Miss, SavedCell, build_reads_tree
from recell.notebook.process.settings import ProcessSettings
from recell.notebook.records import CellRecord
from recell.notebook.saving.cell_publication import CellPublication
from recell.notebook.state import State


def record_methods(monkeypatch, store, lost_method=None):
    """Return the names of the methods that `store` calls. The responses of `lost_method` are lost."""
    connections, names = store.client.connections, []
    call = connections.call

    async def call_method(address, method, *arguments, **keywords):
        names.extend([method.name] * (method.name != "store.watch_routes"))
        response = await call(address, method, *arguments, **keywords)
        if method is lost_method:
            raise ClusterUnavailableError("connection lost")
        return response

    monkeypatch.setattr(connections, "call", call_method)
    return names


def prepare_save(index, code, outputs, trees=()):
    """Return the publication of an execution of `code` whose record links `outputs`."""
    session, record = get_session(), CellRecord(code, outputs=outputs)
    assert isinstance(index.find_cell(code, State()), Miss)
    tree = build_tree(record.encode())
    cell = SavedCell(record, Entry(b"", tree.content), unsaved_trees=[*trees, tree, build_reads_tree(record)])
    return CellPublication(session, index, ProcessSettings(session.directory), cell, None)


def test_save_and_next_lookup_take_one_request(cluster, monkeypatch):
    index, code, next_code = CellIndex(get_session()), os.urandom(32), os.urandom(32)
    (outputs,) = get_session().store.put([Payload([os.urandom(1000)])])
    publication = prepare_save(index, code, outputs)
    methods = record_methods(monkeypatch, get_session().store)
    cell = publication.save_cell(next_cell=(next_code, State()))
    assert isinstance(index.find_cell(next_code, State()), Miss)
    assert methods == [RUN_EXCHANGE.name]
    assert CellIndex(get_session()).find_cell(code, State()).entry == cell.entry


@pytest.mark.parametrize("size", [1000, 2 * CHUNK_SIZE], ids=["leaf", "chunk"])
def test_cell_that_links_a_missing_blob_is_not_published(cluster, size):
    session, code, tree = get_session(), os.urandom(32), build_tree(Payload([os.urandom(size)]))
    del tree.nodes[0]
    session.store.put_trees([tree])
    with pytest.raises(ContentMissingError):
        prepare_save(CellIndex(session), code, tree.content).save_cell()
    assert CellIndex(session).fetch_reads_variants(code) == []


@pytest.mark.parametrize("is_stored", [False, True], ids=["uploaded", "linked"])
def test_cell_with_a_large_value_is_published(cluster, is_stored):
    session, code, tree = get_session(), os.urandom(32), build_tree(Payload([os.urandom(2 * CHUNK_SIZE)]))
    session.store.put_trees([tree] * is_stored)
    cell = prepare_save(CellIndex(session), code, tree.content, [tree] * (not is_stored)).save_cell()
    assert CellIndex(session).find_cell(code, State()).entry == cell.entry
    assert not session.store.find_missing([cell.entry.result])


def test_save_whose_response_is_lost_keeps_its_result(cluster, monkeypatch):
    session, code, tree = get_session(), os.urandom(32), build_tree(Payload([os.urandom(1000)]))
    publication = prepare_save(CellIndex(session), code, tree.content, [tree])
    record_methods(monkeypatch, session.store, RUN_EXCHANGE)
    cell = publication.save_cell()
    assert cell.record.outputs == tree.content and cell.index_entries
    assert CellIndex(session).find_cell(code, State()).entry == cell.entry


def test_commit_stores_its_manifest_and_ends_the_session_in_one_request(cluster, tmp_path, monkeypatch):
    name, source = os.urandom(8).hex(), build_tree(Payload([os.urandom(1000)]))
    checkpoint = Checkpoint([], source=source.content)
    tree = build_tree(encode_checkpoint(checkpoint))
    with contextlib.closing(Session(cluster.config, str(tmp_path))) as session:
        store, token = session.store, session.catalog.session
        store.run(session.confirmer.find_incomplete_blobs([]))
        methods = record_methods(monkeypatch, store)
        store.run(session.commit(name, tree.content, "run", trees=[source, tree], releases=True))
        session.release()
        assert methods == ["catalog.commit"]
        with pytest.raises(SessionExpiredError):
            store.run(store.client.call_any(RENEW_SESSION, token))
        assert (
            load_record(store, store.run(session.catalog.get_head(name)).checkpoint, Checkpoint) == checkpoint
        )
        assert not store.find_missing([tree.content])


@pytest.fixture
def forwarding_store(cluster, monkeypatch):
    monkeypatch.setattr(forwarding, "MAX_CONNECTED_NODE_COUNT", 1)
    with contextlib.closing(BlockingStore(cluster.config)) as store:
        store.start_connections()
        yield store


def count_connections(store):
    return len(store.client.pool._connections)


def test_client_of_a_large_cluster_connects_to_other_nodes_only_for_large_requests(forwarding_store):
    store, values = forwarding_store, [os.urandom(1000) for _ in range(50)]
    contents = store.put([Payload([value]) for value in values])
    assert [bytes(frames[0]) for frames in store.get(contents)] == values
    assert not store.find_missing(contents) and count_connections(store) == 1
    store.put([Payload([os.urandom(100_000)]) for _ in range(50)])
    assert count_connections(store) == 3


def test_request_whose_forwarding_fails_is_sent_directly(forwarding_store, monkeypatch):
    store, values = forwarding_store, [os.urandom(1000) for _ in range(50)]
    record_methods(monkeypatch, store, forwarding.FORWARD_REQUEST)
    contents = store.put([Payload([value]) for value in values])
    assert [bytes(frames[0]) for frames in store.get(contents)] == values


def test_node_forwards_only_requests_that_need_no_identity(forwarding_store):
    client = forwarding_store.client
    request = (client.config.store_addresses[0], "store.change_member", msgspec.Raw(b"\xc0"))
    with pytest.raises(InvalidInputError, match="does not forward"):
        forwarding_store.run(client.call_any(forwarding.FORWARD_REQUEST, request))
