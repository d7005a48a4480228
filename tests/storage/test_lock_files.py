"""Locks on a file system that fails every lock call, as Lustre does without the flock option."""

import errno
import fcntl
import multiprocessing
import os

import pytest

from recell.cluster.deployment.locks import PidFile, hold_lock, read_pid_file, try_lock_until_exit
from recell.formats.errors import InvalidInputError
from recell.storage import lock_files
from recell.storage.node_storage import NodeStorage
from tests.support.cluster import wait_until


@pytest.fixture
def lockless_directory(tmp_path, monkeypatch):
    directory = tmp_path / "lustre"
    directory.mkdir()
    monkeypatch.setattr(lock_files, "LOCAL_SCRATCH_DIRECTORY", tmp_path)
    for module, name in [(os, "lockf"), (fcntl, "lockf"), (fcntl, "flock")]:

        def lock_file(file, *arguments, original=getattr(module, name)):  # noqa: B008
            status = os.fstat(file if isinstance(file, int) else file.fileno())
            if any(os.path.samestat(status, path.stat()) for path in directory.rglob("*")):
                raise OSError(errno.ENOSYS, os.strerror(errno.ENOSYS))
            return original(file, *arguments)

        monkeypatch.setattr(module, name, lock_file)
    return directory


def test_lock_still_excludes_this_machines_processes(lockless_directory):
    with hold_lock(lockless_directory / "lock"):
        assert not try_lock_until_exit(lockless_directory / "lock", lambda: True)
    assert try_lock_until_exit(lockless_directory / "lock", lambda: True)


def test_pid_file_follows_the_lifetime_of_its_process(lockless_directory):
    path, context = lockless_directory / "node.pid", multiprocessing.get_context("fork")
    stop_event = context.Event()
    process = context.Process(target=lambda: (PidFile(path), stop_event.wait(60)))
    process.start()
    assert wait_until(lambda: read_pid_file(path)).pid == process.pid
    with pytest.raises(InvalidInputError, match="already running"):
        PidFile(path)
    stop_event.set()
    process.join()
    assert read_pid_file(path) is None


def test_store_node_refuses_a_data_directory_that_it_cannot_lock(lockless_directory):
    with pytest.raises(InvalidInputError, match="has no locks"):
        NodeStorage(lockless_directory)
