"""A user function receives the block that an earlier task hashed, without opening its file again."""

import asyncio
import os
import types

import numpy as np
import pytest
import xarray as xr

from recell.client.dask import block_cache
from recell.execution.worker import block_files
from recell.execution.worker.disk_cache import DiskCache
from recell.fingerprint.values import hash_value
from tests.support.dask_workloads import IMPORTS, YEARS, create_year, write_netcdf_files
from tests.support.notebooks import Project


def test_requests_per_file_of_a_first_run(create_mount, create_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("RECELL_CLUSTER", str(create_cluster(stores=2, workers=1).cluster_file))
    mount = create_mount(latency=0.001, has_page_cache=False)
    write_netcdf_files(mount.source)
    # The limit is one read each for the metadata, the block and the digest of the file.
    path = next((mount.path / "data").iterdir())
    with xr.open_dataset(path) as dataset:
        pass
    with dataset:
        dataset.load()
    path.read_bytes()
    bare_counts = mount.take_request_counts(".nc", counts_bytes=True)
    cells = [
        IMPORTS,
        f"tas = xr.open_mfdataset('{mount.path}/data/*.nc', parallel=True).tas.data",
        "print(tas.map_blocks(lambda block: block > 0.5).sum().compute())",
    ]
    result = Project(tmp_path).run(cells)
    assert int(result.texts[-1]) == sum(int((create_year(year).tas > 0.5).sum()) for year in YEARS)
    counts = mount.take_request_counts(".nc", counts_bytes=True)
    for operation in ("open", "read_bytes"):
        assert len(counts[operation]) == len(YEARS)
        assert max(counts[operation].values()) <= bare_counts[operation].total()


@pytest.mark.parametrize("damage", ["none", "value", "header", "truncated", "deleted"])
@pytest.mark.parametrize("order", "CF")
def test_only_an_intact_copy_is_used(tmp_path, monkeypatch, damage, order):
    path, block = tmp_path / "block", np.arange(600.0).reshape(20, 30).copy(order)
    store = types.SimpleNamespace(create_block_file=lambda *_: path, take_block_file=lambda _: path)
    monkeypatch.setattr(block_cache, "_find_store", lambda: store)
    block_cache.cache_block(block, hash_value(block), read_duration=1)
    data = path.read_bytes()
    damaged = {"value": data[:-1] + b"x", "header": data[:12] + data[20:], "truncated": data[:200]}
    path.write_bytes(damaged.get(damage, data))
    if damage == "deleted":
        path.unlink()
    np.testing.assert_equal(block_cache.take_block(hash_value(block)), block if damage == "none" else None)


def test_files_are_bounded_and_expire(tmp_path, monkeypatch):
    async def use_files():
        files = block_files.BlockFiles(DiskCache(str(tmp_path), 8000))
        path = (await files.create_file(b"first", 600)).path
        (tmp_path / path).touch()
        assert await files.create_file(b"first", 1) is None
        assert await files.create_file(b"second", 600) is None
        assert files.take_file(b"first").path == path
        assert files.take_file(b"first") is None and not os.listdir(tmp_path)
        monkeypatch.setattr(block_files, "LIFETIME", 0)
        (tmp_path / (await files.create_file(b"second", 600)).path).touch()
        await asyncio.sleep(0.01)
        assert not os.listdir(tmp_path)

    asyncio.run(use_files())


@pytest.mark.parametrize("is_writable", [True, False])
@pytest.mark.parametrize("axes", [(0, 1, 2), (0, 2, 1), (1, 2, 0), (2, 1, 0)])
def test_cached_block_keeps_the_layout_that_its_digest_covers(tmp_path, monkeypatch, axes, is_writable):
    path = str(tmp_path / "block")
    store = types.SimpleNamespace(create_block_file=lambda *_: path, take_block_file=lambda _: path)
    monkeypatch.setattr(block_cache, "_find_store", lambda: store)
    block = np.arange(120.0).reshape(4, 5, 6)[:, 1:].transpose(axes)
    block.flags.writeable = is_writable
    block_cache.cache_block(block, hash_value(block), read_duration=1)
    np.testing.assert_equal(block_cache.take_block(hash_value(block)), block)
