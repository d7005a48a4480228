"""A cluster whose runs fill etcd refuses only new runs, and every remedy works."""

import asyncio
import contextlib
import itertools
import os

import pytest

from recell.cluster.blocking_store import BlockingStore
from recell.cluster.catalog_client import CatalogClient
from recell.cluster.coordinator_factory import open_coordinator
from recell.formats.errors import ClusterUnavailableError, StorageFullError
from tests.server.test_cluster_operations import requires_etcd
from tests.server.test_lost_state import commit_notebook, list_names
from tests.support.cluster import wait_until

QUOTA = 16 << 20

pytestmark = requires_etcd


@pytest.fixture
def cluster(create_cluster, monkeypatch, tmp_path):
    monkeypatch.setenv("ETCD_QUOTA_BACKEND_BYTES", str(QUOTA))
    cluster = create_cluster("--etcd", workers=0)
    commit_notebook(cluster, tmp_path, "first")
    return cluster


def test_full_catalog_refuses_runs_until_a_prune(cluster, tmp_path):
    with contextlib.closing(BlockingStore(cluster.config)) as store:
        catalog = CatalogClient(store.client)
        store.run(catalog.open_session())
        checkpoint = store.run(catalog.get_head("first")).checkpoint

        def commit_run(run_id):
            store.run(catalog.commit("large", checkpoint, run_id, remarks=(os.urandom(50_000).hex(),)))

        with pytest.raises(StorageFullError, match="recell prune"):
            for index in range(QUOTA // 100_000):
                commit_run(str(index))
        assert index > QUOTA // 200_000
        cluster.kill_nodes("store-0")
        cluster.run_recell("gc")
        cluster.run_recell("fsck")
        cluster.run_recell("prune", "large", "--keep", "1")

        def is_run_accepted():
            with contextlib.suppress(StorageFullError):
                return commit_run("last") is None

        wait_until(is_run_accepted)
        store.run(catalog.close_session())
    commit_notebook(cluster, tmp_path, "last")
    assert list_names(cluster) == ["first", "large", "last"]


def test_cluster_recovers_from_a_quota_that_old_revisions_have_filled(cluster, tmp_path):
    cluster.kill_nodes("store-0", "store-1", "store-2")
    with (
        contextlib.closing(open_coordinator(cluster.config.coordinator, "filler")) as coordinator,
        pytest.raises(ClusterUnavailableError, match="database space exceeded"),
    ):
        for size in itertools.chain([500_000] * (QUOTA // 500_000 - 4), itertools.repeat(20_000, 1000)):
            asyncio.run(coordinator.transact({}, {"key": bytes(size)}))
    cluster.start()
    commit_notebook(cluster, tmp_path, "last")
    assert list_names(cluster) == ["first", "last"]
