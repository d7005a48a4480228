"""A proof replaces the confirmation of a cell's tasks and blobs, until an event may have affected them."""

import asyncio
import contextlib
import os

import pytest
from msgspec.structs import replace

from recell.client import confirmation, lost_results
from recell.client.lost_results import discard_tasks, flag_tasks
from recell.client.session import Session
from recell.cluster.catalog_messages import CLOSE_SESSION
from recell.cluster.change_logs import MAX_LISTED_CHANGE_COUNT, ChangeLog
from recell.cluster.gc.client import call_collector
from recell.cluster.gc.messages import COLLECT, GcRequest
from recell.cluster.placement import Member, create_placement
from recell.cluster.replication.planner import plan_member_change, plan_placement
from recell.formats.checkpoint import Checkpoint, encode_checkpoint
from recell.formats.content import INLINE_TAG, Payload, pack_links
from recell.formats.entry import Entry, EntryKind, make_key
from recell.formats.task_tree import TaskTable, encode_task_tree
from tests.client.test_lost_results import MARKER, corrupt_every_copy
from tests.support.cluster import run_cluster, wait_until

NAMESPACE = "bundle-name.nonce"


@pytest.fixture(scope="module")
def private_cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), "--stores", 2, "--workers", 0) as cluster:
        yield cluster


def open_session(cluster):
    return contextlib.closing(Session(cluster.config, str(cluster.path)))


def save_cell(session, data=None):
    """Return a cell with one task, and its tasks in the form of `discard_tasks`."""
    store, fingerprint = session.store, os.urandom(32)
    (result,) = store.put([Payload([data or os.urandom(1000)])])
    store.publish([(make_key(EntryKind.TASK, fingerprint), Entry(b"", result))])
    tree = encode_task_tree([TaskTable("task", [fingerprint], [b""], [result])])
    record, tasks = store.put([Payload([b"record"], pack_links([result])), tree])
    return Entry(b"", record, tasks=tasks), {(fingerprint, b""): result}


def commit_cell(session, cell, name="notebook"):
    (checkpoint,) = session.store.put([encode_checkpoint(Checkpoint([cell]))])
    session.store.run(session.commit(name, checkpoint, os.urandom(8).hex()))


def create_proven_cell(cluster, data=None, name="notebook"):
    with open_session(cluster) as session:
        cell, tasks = save_cell(session, data)
        commit_cell(session, cell, name)
    return cell, tasks


def restore_cell(cluster, cell):
    """Return whether a new session confirms `cell`, and the kinds of the keys that it looks up for that."""
    with open_session(cluster) as session:
        client, kinds = session.store.client, set()
        lookup = client.lookup
        client.lookup = lambda keys, **options: (
            kinds.update(key[0] for key in keys) or lookup(keys, **options)
        )
        if is_confirmed := session.confirm_cell(cell):
            commit_cell(session, cell, "colleague")
    return is_confirmed, kinds


def collect_garbage(session):
    session.store.run(call_collector(session.store.client, COLLECT, GcRequest(0)))


def test_proof_survives_a_collection_a_restart_and_locks(create_cluster):
    cluster = create_cluster()
    cell, _ = create_proven_cell(cluster)
    with open_session(cluster) as session:
        collect_garbage(session)  # It begins an epoch above the author's stamps.
    with open_session(cluster) as session:
        collect_garbage(session)
        lock = (make_key(EntryKind.TASK, os.urandom(32)), Entry(b"", INLINE_TAG))
        session.store.publish([lock])
        session.store.run(session.store.client.discard([lock], are_markers=True))
    cluster.stop()
    cluster.start()
    assert restore_cell(cluster, cell) == (True, {EntryKind.PROOF})


@pytest.mark.parametrize("is_flagged", [False, True])
def test_invalidation_outdates_only_the_proofs_that_cover_its_task(private_cluster, is_flagged):
    (cell, tasks), (other_cell, _) = (create_proven_cell(private_cluster) for _ in range(2))
    with open_session(private_cluster) as session:
        assert session.confirm_cell(cell)
        client = session.store.client
        session.store.run(flag_tasks(client, tasks) if is_flagged else discard_tasks(client, tasks, [""]))
        assert not session.confirm_cell(cell)
        commit_cell(session, cell)
    with open_session(private_cluster) as session:
        collect_garbage(session)
    assert not restore_cell(private_cluster, cell)[0]
    assert restore_cell(private_cluster, other_cell) == (True, {EntryKind.PROOF, EntryKind.CHANGE_LOG})
    assert restore_cell(private_cluster, other_cell) == (True, {EntryKind.PROOF})


@pytest.mark.parametrize("event", ["none", "discard", "flag", "new_session", "other_result", "other_effects"])
def test_found_task_is_looked_up_again_unless_the_logs_prove_it(private_cluster, monkeypatch, event):
    monkeypatch.setattr(confirmation, "LARGE_TREE_SIZE", 0)
    with open_session(private_cluster) as session:
        cell, tasks = save_cell(session)
        store, confirmer, kinds = session.store, session.confirmer, set()
        ((fingerprint, variant),) = tasks
        store.run(confirmer.find_incomplete_blobs([cell]))  # It fetches a position.
        assert all(store.run(confirmer.look_up_tasks(list(tasks))))
        if event == "discard":
            store.run(discard_tasks(store.client, tasks, [""]))
        elif event == "flag":
            store.run(flag_tasks(store.client, tasks))
        elif event == "new_session":
            session.release()
            session.resume()
        elif event != "none":
            table = TaskTable("task", [fingerprint], [variant], [INLINE_TAG])
            if event == "other_effects":
                table = replace(table, results=list(tasks.values()), effects=[b"effects"])
            cell = replace(cell, tasks=store.put([encode_task_tree([table])])[0])
        lookup = store.client.lookup
        store.client.lookup = lambda keys, **options: (
            kinds.update(key[0] for key in keys) or lookup(keys, **options)
        )
        assert store.run(confirmer.confirm_tasks([cell], "")) == (event in ("none", "new_session"))
        assert (EntryKind.TASK in kinds) == (event != "none")


def test_invalidation_that_has_left_the_log_outdates_a_proof(private_cluster):
    (cell, tasks), (other_cell, _) = (create_proven_cell(private_cluster) for _ in range(2))
    ((fingerprint, _),) = tasks
    keys = [
        make_key(EntryKind.TASK, fingerprint[:2] + os.urandom(30)) for _ in range(MAX_LISTED_CHANGE_COUNT)
    ]
    with open_session(private_cluster) as session:
        session.store.run(discard_tasks(session.store.client, tasks, [""]))
        session.store.run(session.store.client.discard([(key, Entry(b"", INLINE_TAG)) for key in keys]))
    assert not restore_cell(private_cluster, cell)[0]
    assert restore_cell(private_cluster, other_cell)[0]
    assert restore_cell(private_cluster, other_cell) == (True, {EntryKind.PROOF})


def test_proof_keeps_the_tasks_of_a_deleted_notebook_for_its_reader(private_cluster):
    cell, tasks = create_proven_cell(private_cluster, name="deleted")
    with open_session(private_cluster) as session:
        collect_garbage(session)  # It begins an epoch above the author's stamps.
    with open_session(private_cluster) as session:
        assert session.confirm_cell(cell)
        session.store.run(session.catalog.prune("deleted", 0))
        collect_garbage(session)
        assert all(session.store.lookup([make_key(EntryKind.TASK, fingerprint) for fingerprint, _ in tasks]))
        assert session.store.find_missing([cell.result]) == []


def create_imported_cell(cluster):
    """Return a proven cell and its tasks. The first is in NAMESPACE, and the second is shared."""
    with open_session(cluster) as session:
        store, fingerprints = session.store, [os.urandom(32), os.urandom(32)]
        keys = [make_key(EntryKind.TASK, *item) for item in zip(fingerprints, [NAMESPACE, ""], strict=True)]
        store.publish([(key, Entry(b"", INLINE_TAG)) for key in keys])
        (tree,) = store.put(
            [encode_task_tree([TaskTable("task", fingerprints, [b""] * 2, [INLINE_TAG] * 2)])]
        )
        cell = Entry(b"", INLINE_TAG, tasks=tree)
        store.run(session.confirmer.apply_proofs([cell], NAMESPACE))
        assert store.run(session.confirmer.confirm_cell(cell, NAMESPACE))
        store.run(session.confirmer.publish_proofs([cell], NAMESPACE))
    return cell, keys


@pytest.fixture
def indexed_namespace(monkeypatch):
    monkeypatch.setattr(lost_results, "wait_for_task_entries", lambda *_: asyncio.sleep(0))


@pytest.mark.parametrize("key_index", [0, 1])
def test_proof_under_an_import_covers_both_namespaces(private_cluster, indexed_namespace, key_index):
    cell, keys = create_imported_cell(private_cluster)
    with open_session(private_cluster) as session:
        assert not session.store.run(session.confirmer.apply_proofs([cell], ""))
        assert session.store.run(session.confirmer.apply_proofs([cell], NAMESPACE))
        session.store.run(session.store.client.discard([(keys[key_index], Entry(b"", INLINE_TAG))]))
        assert not session.store.run(session.confirmer.apply_proofs([cell], NAMESPACE))


def test_proof_under_an_import_keeps_its_tasks_for_its_reader(create_cluster, indexed_namespace):
    cluster = create_cluster()
    with open_session(cluster) as author_session:  # It protects the cell during the first collection.
        author_session.store.run(author_session.catalog.open_session())
        cell, keys = create_imported_cell(cluster)
        collect_garbage(author_session)
    with open_session(cluster) as session:
        assert session.store.run(session.confirmer.apply_proofs([cell], NAMESPACE))
        collect_garbage(session)
        assert all(session.store.lookup(keys))


def test_expired_session_publishes_no_proof(private_cluster):
    with open_session(private_cluster) as session:
        store, (cell, _) = session.store, save_cell(session)
        assert session.confirm_cell(cell)
        store.run(store.client.call_any(CLOSE_SESSION, session.catalog.session.session_id))
        collect_garbage(session)
        store.run(session.confirmer.publish_proofs([cell], ""))
    assert not restore_cell(private_cluster, cell)[0]


def test_loss_that_another_client_met_outdates_a_proof(create_cluster):
    cluster = create_cluster()
    cell, tasks = create_proven_cell(cluster, MARKER * 100)
    corrupt_every_copy(cluster)
    with open_session(cluster) as session:
        digests = [result[1:33] for result in tasks.values()]
        assert session.store.run(session.store.client.get_blobs(digests)) == [None]
        # The nodes have forgotten the corrupt copies by then, so only the log has the loss.
        wait_until(lambda: session.store.run(session.store.client.fetch_log_position()))
    assert not restore_cell(cluster, cell)[0]


def test_removal_of_a_node_that_holds_data_counts_as_a_loss():
    members = {name: Member(name, name, name, name) for name in "abc"}
    placement = plan_placement(create_placement(8, 2), members)
    placement = plan_placement(placement, members | {"c": replace(members["c"], is_up=False)})
    assert placement.loss_version == 0
    successors = [plan_member_change(placement, "c", "remove"), plan_placement(placement, members, ["c"])]
    for successor in successors:
        assert successor.loss_version == successor.version
        assert plan_member_change(successor, "a", "resume").loss_version == successor.version


def test_log_lists_only_the_changes_that_it_still_has():
    keys = [index.to_bytes(33) for index in range(MAX_LISTED_CHANGE_COUNT + 1)]
    log = ChangeLog.from_entries(ChangeLog().add_events(keys, 0))
    assert log.list_suffixes_since(1) == [key[-8:] for key in keys[1:]]
    assert log.list_suffixes_since(len(keys)) == []
    assert log.list_suffixes_since(0) is log.list_suffixes_since(len(keys) + 1) is None
