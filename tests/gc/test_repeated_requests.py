"""A copy of a catalog request that executes after later requests has no effect."""

import asyncio
import contextlib

import msgspec
import pytest

from recell.cluster import catalog_messages as messages
from recell.cluster.catalog_client import CatalogClient
from recell.cluster.catalog_messages import PinKind
from recell.cluster.gc.roots import begin_cycle, read_roots
from recell.formats.errors import SessionExpiredError
from tests.support.gc_simulation import create_gc_cluster
from tests.support.simulation.loop import simulated


class RecordingTransport:
    """Sends each request twice, as after a lost response, and keeps it for `repeat_requests`."""

    def __init__(self, store, drops_close=False):
        self._store, self._drops_close, self._calls = store, drops_close, []

    async def call_any(self, method, request):
        if method is messages.CLOSE_SESSION:
            return None if self._drops_close else await self._store.call_any(method, request)
        self._calls.append((method, request))
        await self._store.call_any(method, request)
        return await self._store.call_any(method, request)

    async def repeat_requests(self):
        for method, request in self._calls:
            with contextlib.suppress(SessionExpiredError):
                await self._store.call_any(method, request)


@contextlib.asynccontextmanager
async def open_catalogs(drops_close):
    """Yield a cluster with one notebook, a client whose requests are recorded, and another client."""
    async with create_gc_cluster() as cluster:
        other = CatalogClient(await cluster.connect_client())
        await other.open_session()
        await other.commit("notebook", b"old", "first")
        yield cluster, CatalogClient(RecordingTransport(await cluster.connect_client(), drops_close)), other


pytestmark = pytest.mark.parametrize("drops_close", [False, True])


@simulated
async def test_delete_does_not_drop_a_later_commit(drops_close):
    async with open_catalogs(drops_close) as (_, catalog, other):
        dropped_count = await catalog.prune("notebook", 0)
        await other.commit("notebook", b"new", "second")
        await catalog.transport.repeat_requests()
        assert [run.checkpoint for run in await other.get_log("notebook")] == [b"new"]
        assert dropped_count == 1


@simulated
async def test_commit_does_not_recreate_a_deleted_name(drops_close):
    async with open_catalogs(drops_close) as (_, catalog, other):
        await catalog.open_session()
        await asyncio.gather(*(catalog.commit(name, b"new", "second") for name in ("notebook", "kept")))
        await catalog.close_session()
        await other.prune("notebook", 0)
        await catalog.transport.repeat_requests()
        assert [ref.head.name for ref in await other.list_notebooks()] == ["kept"]


@pytest.mark.parametrize("keep_count", [0, 1])
@simulated
async def test_repetition_of_a_pruned_commit_is_confirmed_without_its_session(drops_close, keep_count):
    """SessionExpiredError would make the client commit again in a new session."""
    async with open_catalogs(drops_close) as (cluster, _, other):
        store = await cluster.connect_client()
        catalog = CatalogClient(store)
        await catalog.open_session()
        run = messages.Run("notebook", "second", b"pruned", client_id="client", commit_number=1)
        request = messages.CommitRequest(catalog.session, run, closes_session=not drops_close)
        await store.call_any(messages.COMMIT, request)
        await catalog.close_session()
        await other.commit("notebook", b"new", "third")
        await other.prune("notebook", keep_count)
        await store.call_any(messages.COMMIT, request)
        assert [run.checkpoint for run in await other.get_log("notebook")] == [b"new"] * keep_count
        request.run = msgspec.structs.replace(run, commit_number=2)
        with pytest.raises(SessionExpiredError):
            await store.call_any(messages.COMMIT, request)


@simulated
async def test_pin_does_not_return_after_its_removal(drops_close):
    async with open_catalogs(drops_close) as (_, catalog, other):
        assert (await catalog.pin("export", PinKind.EXPORT, "notebook")).run.checkpoint == b"old"
        await other.unpin("export")
        await catalog.transport.repeat_requests()
        assert await other.list_pins() == []


@simulated
async def test_unpin_does_not_remove_a_later_pin(drops_close):
    async with open_catalogs(drops_close) as (_, catalog, other):
        await catalog.unpin("export")
        pin = await other.pin("export", PinKind.EXPORT, "notebook")
        await catalog.transport.repeat_requests()
        assert [item.created_at for item in await other.list_pins()] == [pin.created_at]


@simulated
async def test_only_the_first_opening_of_a_client_session_sets_the_horizon(drops_close):
    async with open_catalogs(drops_close) as (cluster, catalog, other):
        coordinator = cluster.nodes["store-0"].coordinator
        await other.close_session()
        await catalog.open_session()
        await catalog.unpin("export")
        await begin_cycle(coordinator)
        await catalog.transport.repeat_requests()
        assert (await read_roots(coordinator)).session_epochs == [catalog.session.epoch]
