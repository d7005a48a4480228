"""Notebook refs, their history, ownership and the audit record."""

import pytest

from recell.cluster import catalog_messages as messages
from recell.cluster import catalog_service, coordinator
from recell.cluster.catalog_messages import NotebookNotFoundError, PinKind, Run
from recell.cluster.catalog_tables import PINS
from recell.formats.content import make_stored_content
from recell.formats.errors import ContentMissingError, InvalidInputError, PermissionDeniedError
from tests.support.gc_simulation import SimulatedUser, create_gc_cluster
from tests.support.simulation.loop import simulated


async def open_catalog(cluster, user_name="admin"):
    user = await SimulatedUser.connect(cluster, user_name)
    await user.catalog.open_session()
    return user.catalog


async def list_checkpoints(catalog, name):
    return [run.checkpoint for run in await catalog.get_log(name)]


@simulated
async def test_log_has_the_last_checkpoint_of_each_run_of_exactly_that_name():
    async with create_gc_cluster() as cluster:
        catalog = await open_catalog(cluster)
        for checkpoint, run_id in [(b"1", "z"), (b"2", "a"), (b"3", "z"), (b"4", "m")]:
            await catalog.commit("zoé/heat waves", checkpoint, run_id)
        await catalog.commit("zoé/heat waves/copy", b"5", "a")
        assert await list_checkpoints(catalog, "zoé/heat waves") == [b"4", b"3", b"2"]
        assert (await catalog.get_head("zoé/heat waves")).checkpoint == b"4"
        assert await catalog.get_head("zoé/heat") is None


@simulated
async def test_delayed_commit_does_not_move_the_head_back():
    async with create_gc_cluster() as cluster:
        catalog, store = await open_catalog(cluster), await cluster.connect_client()
        for number in (2, 1):
            run = Run("notebook", "run", bytes([0, number]), client_id="client", commit_number=number)
            await store.call_any(messages.COMMIT, messages.CommitRequest(catalog.session, run))
        assert (await catalog.get_head("notebook")).checkpoint == b"\0\2"


@simulated
async def test_prune_spans_several_transactions():
    async with create_gc_cluster() as cluster:
        catalog = await open_catalog(cluster)
        for number in range(200):
            await catalog.commit("notebook", bytes([0, number]), str(number))
        assert await catalog.prune("notebook", 2) == 198
        assert await list_checkpoints(catalog, "notebook") == [bytes([0, 199]), bytes([0, 198])]
        with pytest.raises(NotebookNotFoundError, match="no longer has"):
            await catalog.pin("export", PinKind.EXPORT, "notebook", bytes([0, 5]))
        assert await catalog.prune("notebook", 0) == 2
        assert await catalog.list_notebooks() == []
        with pytest.raises(NotebookNotFoundError):
            await catalog.prune("notebook", 0)


@simulated
async def test_export_pins_more_runs_than_fit_in_a_transaction(monkeypatch):
    async with create_gc_cluster() as cluster:
        catalog, checkpoints = await open_catalog(cluster), [b"\0%999d" % number for number in range(50)]
        for checkpoint in checkpoints:
            await catalog.commit("notebook", checkpoint, checkpoint[-2:].decode())
        monkeypatch.setattr(coordinator, "MAX_TRANSACTION_BYTES", 30_000)
        monkeypatch.setattr(catalog_service, "CHECKPOINTS_PER_PIN_RECORD", 8)
        for keep_count in (50, 20):
            await catalog.prune("notebook", keep_count)
            await catalog.pin("export", PinKind.EXPORT, "notebook")
            (pin,) = await catalog.list_pins()
            assert pin.other_checkpoints == tuple(checkpoints[-keep_count:])
        await catalog.unpin("export")
        assert not any(key.startswith(PINS.prefix) for key in cluster.coordinator_state.records)


@simulated
async def test_commit_of_an_absent_manifest_is_refused():
    async with create_gc_cluster() as cluster:
        catalog = await open_catalog(cluster)
        with pytest.raises(ContentMissingError, match="lacks its manifest"):
            await catalog.commit("notebook", make_stored_content(bytes(32), 1000), "run")
        assert await catalog.list_notebooks() == []


@simulated
async def test_only_the_owner_or_an_admin_changes_a_name_and_it_is_audited():
    async with create_gc_cluster() as cluster:
        alice, bob, admin = [await open_catalog(cluster, name) for name in ("alice", "bob", "admin")]
        await admin.commit("alice/notebook", b"1", "first")
        await alice.commit("alice/notebook", b"2", "second")
        await alice.pin("export", PinKind.EXPORT, "alice/notebook", location="/bundle")
        for request in (
            bob.check_writable("alice/notebook"),
            bob.commit("alice/notebook", b"3", "third"),
            bob.prune("alice/notebook", 0),
            bob.unpin("export"),
            bob.pin("export", PinKind.KERNEL, "alice/notebook"),
        ):
            with pytest.raises(PermissionDeniedError, match="belongs to alice"):
                await request
        await admin.prune("alice/notebook", 0)
        await alice.unpin("export")
        events = [(event.user, event.action) for event in await bob.list_audit_events()]
        assert events == [("alice", "export started"), ("admin", "delete"), ("alice", "export finished")]


@pytest.mark.parametrize("name", ["", "line\nbreak", "x" * 513], ids=["empty", "control", "long"])
@simulated
async def test_invalid_name_is_refused(name):
    async with create_gc_cluster() as cluster:
        with pytest.raises(InvalidInputError, match="Notebook name"):
            await (await open_catalog(cluster)).commit(name, b"1", "run")
