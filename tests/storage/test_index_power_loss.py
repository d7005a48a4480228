"""A seeded model check of the index: overlapping flushes and merges, a full disk and power loss."""

import contextlib
import errno
import gc
import os
import random
import shutil
import stat

import pytest

from recell.formats.cyclic_gc import pause_cyclic_gc
from recell.storage import run_index, run_merging
from recell.storage.index import run_steps
from tests.support.run_indexes import add_rows, open_index

FREE_BYTES = 1 << 40


class VolatileDirectory:
    """Tracks what is durable in `path`. Power loss may undo any change that has not been synced."""

    def __init__(self, path, generator):
        self._path, self._generator = path, generator
        # Open files keep their inode numbers from being reused.
        self._files, self._synced_contents, self._synced_inodes = {}, {}, {}

    def record_sync(self, descriptor):
        inodes, status = self._list_inodes(), os.fstat(descriptor)
        if stat.S_ISDIR(status.st_mode):
            self._synced_inodes = inodes
        else:
            self._synced_contents[status.st_ino] = self._read_inode(status.st_ino)

    def write_crash_image(self, image_path):
        shutil.rmtree(image_path, ignore_errors=True)
        image_path.mkdir()
        inodes, choose = self._list_inodes(), self._generator.choice
        for name in inodes | self._synced_inodes:
            if inode := choose([inodes.get(name), self._synced_inodes.get(name)]):
                content = choose([self._read_inode(inode), self._synced_contents.get(inode, b"")])
                (image_path / name).write_bytes(content)

    def close(self):
        for file in self._files.values():
            file.close()

    def _list_inodes(self):
        inodes = {path.name: path.stat().st_ino for path in self._path.iterdir() if path.is_file()}
        for name, inode in inodes.items():
            if inode not in self._files:
                self._files[inode] = (self._path / name).open("rb")
        return inodes

    def _read_inode(self, inode):
        return os.pread(self._files[inode].fileno(), 1 << 20, 0)


@pytest.mark.parametrize("seed", range(3))
def test_power_loss_or_a_full_disk_at_each_file_operation_loses_no_flushed_row(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(run_index, "MERGED_BLOCKS_PER_STEP", 2)
    monkeypatch.setattr(run_index, "WRITE_SIZE", 4000)
    monkeypatch.setattr(run_index, "MIN_SAVED_SIZE", 1)
    monkeypatch.setattr(run_merging, "MIN_RUN_SIZE", 0)
    generator, index = random.Random(seed), open_index(tmp_path / "index")
    # Its draws depend on the order of random file names, which must not change the workload or the failures.
    directory = VolatileDirectory(tmp_path / "index", random.Random(seed))
    keys = [b"\1" + generator.randbytes(32) for _ in range(200)]
    # The acknowledged rows, and the results of the flushes that have failed or begun since.
    expected, attempted_states, failure_count = {}, [], 0
    functions = {name: getattr(os, name) for name in ("fsync", "fdatasync", "replace", "unlink")}

    def install_functions(patch, functions):
        for name, function in functions.items():
            patch.setattr(os, name, function)

    def intercept_function(name):
        def check_and_call(*arguments):
            nonlocal failure_count
            with pytest.MonkeyPatch.context() as patch:
                install_functions(patch, functions | {"fsync": lambda _: None})
                directory.write_crash_image(tmp_path / "image")
                rows = dict(open_index(tmp_path / "image").scan(b"\0", b"\2", 1000))
            assert rows in [expected, *attempted_states]
            if name != "unlink" and generator.random() < 0.04:
                failure_count += 1
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
            return directory.record_sync(*arguments) if "sync" in name else functions[name](*arguments)

        return check_and_call

    def flush_rows():
        nonlocal expected
        rows = {key: generator.choice([None, generator.randbytes(60)]) for key in generator.sample(keys, 60)}
        attempted_states.append({key: value for key, value in (expected | rows).items() if value})
        batch = (sorted(rows), [rows[key] for key in sorted(rows)])
        with contextlib.closing(index.add_rows([batch], len(rows))) as steps:
            for step in filter(None, steps):
                step()
        expected = attempted_states[-1]
        attempted_states.clear()

    def advance_merge(merge):
        """Return whether `merge` has further steps."""
        try:
            if step := next(merge):
                step()
        except (StopIteration, OSError):
            merge.close()
            return False
        return True

    merges, merge_count = [], 0
    with contextlib.closing(directory), pytest.MonkeyPatch.context() as patch:
        install_functions(patch, {name: intercept_function(name) for name in functions})
        for _ in range(30):
            with contextlib.suppress(OSError):
                flush_rows()
            if not merges and generator.random() < 0.1:
                merges.append(index.shrink(FREE_BYTES, 0))
            elif merge := index.plan_merge(FREE_BYTES):
                merges.append(merge)
                merge_count += 1
            for _ in range(5):
                merges = list(filter(advance_merge, merges))
                assert index.get(keys) == list(map(expected.get, keys))
        for merge in merges:
            merge.close()
    assert failure_count > 1 and merge_count > 1


def test_replaced_runs_release_their_descriptors_without_a_cycle_collection(tmp_path):
    index, generator = open_index(tmp_path), random.Random(0)
    gc.collect()
    descriptor_count = len(os.listdir("/dev/fd"))
    with pause_cyclic_gc():
        for _ in range(20):
            rows = {generator.randbytes(8).hex().encode(): b"value" for _ in range(50)}
            add_rows(index, rows)
            while merge := index.plan_merge(FREE_BYTES):
                run_steps(merge)
            assert index.get(list(rows)) == list(rows.values())
        # A run and its mapping have one descriptor each.
        assert len(os.listdir("/dev/fd")) <= descriptor_count + 2 * index.run_count < descriptor_count + 10
