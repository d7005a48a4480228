"""The guards against GC that clients and kernels apply."""

import asyncio
import contextlib
import os
import subprocess
import sys

import pytest

from recell.client.refs import RefList
from recell.client.session import Session
from recell.cluster.catalog_messages import CLOSE_SESSION
from recell.cluster.catalog_tables import SESSIONS
from recell.cluster.coordinator_factory import open_coordinator
from recell.cluster.gc.client import call_collector
from recell.cluster.gc.messages import COLLECT, GcRequest
from recell.formats.checkpoint import Checkpoint, encode_checkpoint
from recell.formats.content import Payload, pack_links
from recell.formats.entry import Entry
from recell.formats.errors import ContentMissingError
from recell.notebook.cell_index import SavedCell
from recell.notebook.cell_sequence import Step
from recell.notebook.jupyter import kernel_checkpoints
from recell.notebook.records import CellRecord
from recell.notebook.state import Origin, State
from tests.support.cluster import run_cluster, wait_until
from tests.support.notebook_format import nbformat


@pytest.fixture(scope="module")
def private_cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), "--stores", 2, "--workers", 0) as cluster:
        yield cluster


@pytest.fixture
def session(private_cluster, tmp_path):
    with contextlib.closing(Session(private_cluster.config, str(tmp_path))) as session:
        yield session


def collect_garbage(session):
    return session.store.run(call_collector(session.store.client, COLLECT, GcRequest(0)))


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


def test_idle_kernel_keeps_its_session_while_tasks_are_pending(session, tmp_path, monkeypatch):
    monkeypatch.setattr(kernel_checkpoints, "IDLE_TIMEOUT", 0.01)
    monkeypatch.setattr(session.submitter.evaluator, "pending_batches", {object()})
    notebook = kernel_checkpoints.SavedNotebook(str(tmp_path))
    with contextlib.closing(kernel_checkpoints.KernelCheckpoints(session, "busy", notebook)) as checkpoints:
        checkpoints.commit_steps([], is_idle=True)
        checkpoints._release_session(checkpoints._commit)
        has_session = session.catalog.session is not None
        session.submitter.evaluator.pending_batches.clear()
        assert has_session
        wait_until(lambda: session.catalog.session is None)


def test_idle_kernel_releases_its_session_after_another_run(session, tmp_path, monkeypatch):
    notebook = kernel_checkpoints.SavedNotebook(str(tmp_path))
    with contextlib.closing(kernel_checkpoints.KernelCheckpoints(session, "old", notebook)) as checkpoints:
        checkpoints.commit_steps([], is_idle=False)
        checkpoints.wait_for_commit()
        (other,) = session.store.put([encode_checkpoint(Checkpoint([], []))])
        session.store.run(session.commit("old", other, "other"))
        monkeypatch.setattr(kernel_checkpoints, "IDLE_TIMEOUT", 0)
        nbformat.write(nbformat.v4.new_notebook(cells=[nbformat.v4.new_code_cell("#" * 1000)]), notebook.path)
        checkpoints.commit_steps([], is_idle=True)
        wait_until(lambda: session.catalog.session is None)
        collect_garbage(session)
        assert session.store.run(session.catalog.get_head("old")).checkpoint == other
        assert session.store.find_missing([checkpoints._commit.result()]) == []


def test_idle_kernel_releases_the_session_that_a_callback_resumed(session, tmp_path, monkeypatch):
    monkeypatch.setattr(kernel_checkpoints, "IDLE_TIMEOUT", 0)
    monkeypatch.setattr(kernel_checkpoints, "SAVE_POLL_INTERVAL", 0.01)
    notebook = kernel_checkpoints.SavedNotebook(str(tmp_path))
    with contextlib.closing(kernel_checkpoints.KernelCheckpoints(session, "woken", notebook)) as checkpoints:
        checkpoints.commit_steps([], is_idle=True)
        wait_until(lambda: session.catalog.session is None)
        session.resume()
        wait_until(lambda: session.catalog.session is None)


def test_idle_kernel_renews_its_pin_also_after_the_notebook_is_deleted(session, tmp_path, monkeypatch):
    def get_pin_time():
        pins = session.store.run(session.catalog.list_pins())
        return max((pin.created_at for pin in pins if pin.run.name == "renewed"), default=0)

    monkeypatch.setattr(kernel_checkpoints, "IDLE_TIMEOUT", 0)
    monkeypatch.setattr(kernel_checkpoints, "SAVE_POLL_INTERVAL", 0.01)
    notebook = kernel_checkpoints.SavedNotebook(str(tmp_path))
    with contextlib.closing(
        kernel_checkpoints.KernelCheckpoints(session, "renewed", notebook)
    ) as checkpoints:
        checkpoints.commit_steps([], is_idle=True)
        wait_until(lambda: session.catalog.session is None)
        first_time = get_pin_time()
        session.store.run(session.catalog.prune("renewed", 0))
        checkpoints._pin_time -= 2 * kernel_checkpoints.PIN_RENEWAL_INTERVAL
        wait_until(lambda: get_pin_time() > first_time and session.catalog.session is None)
        collect_garbage(session)
        assert session.store.find_missing([checkpoints._commit.result()]) == []


def test_idle_kernel_releases_its_session_after_the_notebook_is_deleted(session, tmp_path):
    notebook = kernel_checkpoints.SavedNotebook(str(tmp_path))
    with contextlib.closing(kernel_checkpoints.KernelCheckpoints(session, "pruned", notebook)) as checkpoints:
        checkpoints.commit_steps([], is_idle=True)
        checkpoints.wait_for_commit()
        session.store.run(session.catalog.prune("pruned", 0))
        checkpoints._release_session(checkpoints._commit)
        assert session.catalog.session is None
        collect_garbage(session)
        assert session.store.find_missing([checkpoints._commit.result()]) == []


def test_commit_refuses_a_missing_reference_without_an_expiry(session):
    (result,) = session.store.put([Payload([os.urandom(1000)])])
    session.release()
    collect_garbage(session)
    session.resume()
    (checkpoint,) = session.store.put([encode_checkpoint(Checkpoint([Entry(b"", result)], []))])
    with pytest.raises(ContentMissingError, match="was not committed"):
        session.store.run(session.commit("released", checkpoint, "run"))
    assert session.store.run(session.catalog.get_head("released")) is None


def test_idle_kernel_keeps_live_refs_and_uncommitted_steps(session, tmp_path, monkeypatch):
    monkeypatch.setattr(kernel_checkpoints, "IDLE_TIMEOUT", 0)
    monkeypatch.setattr(kernel_checkpoints, "select_steps", lambda *arguments: ([], []))
    live, dead, outputs = session.store.put([Payload([os.urandom(1000)]) for _ in range(3)])
    refs = [RefList.from_contents([content]) for content in (live, dead)]
    del refs[1]
    record, state = CellRecord(b"scratch", outputs=outputs), State()
    cell = SavedCell(record, Entry(b"", session.store.put([record.encode()])[0]))
    notebook = kernel_checkpoints.SavedNotebook(str(tmp_path))
    with contextlib.closing(kernel_checkpoints.KernelCheckpoints(session, "live", notebook)) as checkpoints:
        checkpoints.commit_steps([Step(Origin(1, "scratch", state), cell, state, [])], is_idle=True)
        wait_until(lambda: session.catalog.session is None)
        wait_until(lambda: not collect_garbage(session).open_sessions)
        assert session.store.find_missing([live, dead, cell.entry.result]) == [dead]


# Holds the GIL until its standard input has a byte.
BUSY_SCRIPT = """
import ctypes
from recell.client.session import get_session
from recell.cluster import catalog_messages

catalog_messages.SESSION_RENEWAL_INTERVAL = 1.0
line = get_session().catalog.session.session_id.encode() + b"\\n"
library = ctypes.PyDLL(None)
library.write(1, line, len(line))
library.getchar()
"""


def test_session_is_renewed_while_a_native_call_holds_the_gil(private_cluster):
    async def read_revision():
        config = private_cluster.config
        with contextlib.closing(open_coordinator(config.coordinator, config.cluster_id)) as coordinator:
            return (await coordinator.read(key)).get_revision(key)

    environment = os.environ | {"RECELL_CLUSTER": str(private_cluster.cluster_file)}
    with subprocess.Popen(
        [sys.executable, "-c", BUSY_SCRIPT],
        env=environment,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as process:
        key, revisions = SESSIONS.make_key(process.stdout.readline().strip()), set()
        wait_until(lambda: revisions.add(asyncio.run(read_revision())) or len(revisions) > 3)


def test_session_leaves_no_child_process_to_wait_for(private_cluster):
    script = "import os, recell\nrecell.put(1)\nos.waitpid(-1, os.WNOHANG)"
    environment = os.environ | {"RECELL_CLUSTER": str(private_cluster.cluster_file)}
    process = subprocess.run([sys.executable, "-c", script], env=environment, capture_output=True, text=True)
    assert "ChildProcessError" in process.stderr
