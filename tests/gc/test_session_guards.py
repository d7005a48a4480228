"""The guards against GC that clients and kernels apply."""

import contextlib
import os

import nbformat
import pytest

from recell.client.session import Session
from recell.cluster.catalog_messages import CLOSE_SESSION
from recell.cluster.gc.client import call_collector
from recell.cluster.gc.messages import COLLECT, GcRequest
from recell.formats.checkpoint import Checkpoint, encode_checkpoint
from recell.formats.content import Payload, pack_links
from recell.formats.entry import Entry
from recell.formats.errors import ContentMissingError
from recell.notebook.jupyter import kernel_checkpoints
from tests.support.cluster import run_cluster, wait_until


@pytest.fixture(scope="module")
def private_cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), "--stores", 2, "--workers", 0) as cluster:
        yield cluster


@pytest.fixture
def session(private_cluster, tmp_path):
    with contextlib.closing(Session(private_cluster.config, str(tmp_path))) as session:
        yield session


def collect_garbage(session):
    session.store.run(call_collector(session.store.client, COLLECT, GcRequest(0)))


def test_confirming_a_content_protects_its_descendants(session):
    (child,) = session.store.put([Payload([os.urandom(1000)])])
    (parent,) = session.store.put([Payload([b"parent"], pack_links([child]))])
    collect_garbage(session)
    session.release()
    session.resume()
    assert session.store.find_missing([parent]) == []
    collect_garbage(session)
    assert session.store.find_missing([child]) == []


def test_expired_session_reconfirms_before_it_commits(session):
    (result,) = session.store.put([Payload([os.urandom(1000)])])
    session.store.run(session.store.client.call_any(CLOSE_SESSION, session.catalog.session.session_id))
    collect_garbage(session)
    (checkpoint,) = session.store.put([encode_checkpoint(Checkpoint([Entry(b"", result)], []))])
    with pytest.raises(ContentMissingError, match="was not committed"):
        session.store.run(session.commit("expired", checkpoint, "run"))


def test_idle_kernel_keeps_its_checkpoint_after_the_notebook_is_deleted(session, tmp_path, monkeypatch):
    monkeypatch.setattr(kernel_checkpoints, "IDLE_TIMEOUT", 0)
    notebook = kernel_checkpoints.SavedNotebook(str(tmp_path))
    with contextlib.closing(kernel_checkpoints.KernelCheckpoints(session, "idle", notebook)) as checkpoints:
        nbformat.write(nbformat.v4.new_notebook(cells=[nbformat.v4.new_code_cell("#" * 1000)]), notebook.path)
        checkpoints.commit_steps([], is_idle=True)
        wait_until(lambda: session.catalog.session is None)
        checkpoint = session.store.run(session.catalog.get_head("idle")).checkpoint
        session.store.run(session.catalog.prune("idle", 0))
        collect_garbage(session)
        assert session.store.find_missing([checkpoint]) == []
