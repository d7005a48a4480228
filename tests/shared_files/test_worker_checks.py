"""Workers check and hash a client's inputs. Their faults cost time, but never a right answer."""

import contextlib
import os
import shutil
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from recell.cluster.blocking_store import BlockingStore
from recell.execution.files.client import ClusterFileWorkers
from recell.execution.protocol import GET_QUEUE_STATUS
from recell.tracing.files import snapshot
from recell.tracing.files.checks import is_signature
from recell.tracing.files.delegation import MIN_SHARD_LENGTH
from recell.tracing.files.digests import FileDigests
from recell.tracing.files.hashing import RANGE_SIZE
from recell.tracing.files.snapshot import FileSnapshot
from recell.tracing.observations.validation import Validator
from tests.support.cluster import RECELL_COMMAND, wait_until
from tests.support.network_file_system import mount_network_file_system
from tests.support.traced_process import TracedProcess

FILE_COUNT = 4 * MIN_SHARD_LENGTH
NAMES = [f"{index % 7}/{index}.nc" for index in range(FILE_COUNT + 1)]


@pytest.fixture
def mount(create_mount):
    with tempfile.TemporaryDirectory(dir="/tmp") as root:  # Other users cannot enter `tmp_path`.
        os.chmod(root, 0o755)
        with mount_network_file_system(Path(root, "server"), Path(root, "mount"), cache_timeout=600) as mount:
            for name in NAMES[:-1]:
                (mount.source / name).parent.mkdir(exist_ok=True)
                (mount.source / name).write_text("old")
            yield mount


@pytest.fixture
def own_checks(monkeypatch):
    """The paths on a shared mount that this process has checked itself."""
    paths, check_path = [], snapshot.check_path
    monkeypatch.setattr(
        snapshot, "check_path", lambda path, reader: paths.append(path) or check_path(path, reader)
    )
    return paths


@contextlib.contextmanager
def connect_snapshot(cluster, worker_count):
    with contextlib.closing(BlockingStore(cluster.config)) as store:
        for address in store.client.routes.addresses.values():

            def get_status(address=address):
                return store.run(store.client.connections.call(address, GET_QUEUE_STATUS, None))

            wait_until(lambda get_status=get_status: len(get_status().workers) == worker_count)
        yield FileSnapshot(FileDigests(store, ClusterFileWorkers(store)))


def change_files(directory):
    (directory / NAMES[0]).write_text("new")
    (directory / "replacement").write_text("new")
    (directory / "replacement").rename(directory / NAMES[300])
    (directory / NAMES[500]).unlink()
    (directory / NAMES[-1]).write_text("added")


def assert_stamps_are_fresh(files, mount):
    expected = FileSnapshot(FileDigests()).get_stamps([f"{mount.source}/{name}" for name in NAMES])
    assert files.get_stamps([f"{mount.path}/{name}" for name in NAMES]) == expected


@pytest.mark.parametrize("fault", ["none", "killed", "paused", "killed while asked", "all paused"])
def test_changes_are_noticed_when_workers_fail(create_cluster, mount, own_checks, fault):
    cluster = create_cluster(stores=2, workers=2)
    with connect_snapshot(cluster, 2) as files, ThreadPoolExecutor() as pool:
        assert_stamps_are_fresh(files, mount)
        if fault == "killed":
            cluster.kill_nodes("worker-0")
        elif fault != "none":
            cluster.pause_node("worker-0")
        if fault == "all paused":
            cluster.pause_node("worker-1")
        change_files(mount.source)
        check = pool.submit(assert_stamps_are_fresh, files, mount)
        if fault == "killed while asked":
            time.sleep(0.2)
            cluster.kill_nodes("worker-0")
        check.result()
    assert len(own_checks) > FILE_COUNT if fault == "all paused" else len(own_checks) < 10


def test_workers_check_the_listings_of_a_deep_tree(cluster, create_mount, own_checks, tmp_path):
    mount = create_mount(cache_timeout=600)
    for index in range(MIN_SHARD_LENGTH):
        (mount.source / str(index)).mkdir()
        (mount.source / f"{index}/tas.nc").touch()
    with TracedProcess(tmp_path) as process:
        execution = process.execute("import glob; glob.glob('mount/*/*.nc')")
    with connect_snapshot(cluster, 2) as files:
        validator = Validator(execution.view, files)
        assert validator.find_changes(execution.trace.observations) == []
        (mount.source / "7/pr.nc").touch()
        (mount.source / "8/notes.txt").touch()
        changes = validator.find_changes(execution.trace.observations)
    assert list(map(validator.describe_change, changes)) == ["mount/7/*.nc listing"]
    assert 0 < len(own_checks) < 10


def test_client_checks_alone_without_workers(create_cluster, mount):
    with connect_snapshot(create_cluster(stores=2, workers=0), 0) as files:
        assert_stamps_are_fresh(files, mount)
        change_files(mount.source)
        assert_stamps_are_fresh(files, mount)


@pytest.mark.parametrize("replaced_directory", ["", "0"])
def test_worker_with_another_mount_is_not_believed(
    create_cluster, create_mount, mount, tmp_path, replaced_directory
):
    """Hard links give the worker's files the client's signatures, as a snapshot of a file system does."""
    subprocess.run(["cp", "-al", mount.source, tmp_path / "snapshot"], check=True)
    other_mount, cluster = create_mount("snapshot", "other"), create_cluster(stores=2, workers=0)
    script = (
        f'mount --bind {other_mount.path / replaced_directory} {mount.path / replaced_directory}; exec "$@"'
    )
    command = [*RECELL_COMMAND, "node", "--cluster", cluster.cluster_file, "--slots=1", "--listen=127.0.0.1"]
    with subprocess.Popen(["unshare", "--mount", "sh", "-ec", script, "sh", *command]) as worker:
        try:
            with connect_snapshot(cluster, 1) as files:
                (mount.source / NAMES[0]).unlink()
                change_files(mount.source)
                assert_stamps_are_fresh(files, mount)
        finally:
            worker.kill()


def test_link_to_a_local_file_is_checked_by_the_client(cluster, mount, own_checks, tmp_path):
    (tmp_path / "local").write_text("local")
    (mount.source / NAMES[-1]).symlink_to(tmp_path / "local")
    with connect_snapshot(cluster, 2) as files:
        assert_stamps_are_fresh(files, mount)
    assert f"{mount.path}/{NAMES[-1]}" in own_checks and len(own_checks) < 10


def test_concurrent_clients_hash_a_large_file_once(create_cluster, create_mount):
    cluster, mount = create_cluster(stores=2, workers=2), create_mount(has_page_cache=False)
    with open(mount.source / "large", "wb") as file:
        file.truncate(2 * RANGE_SIZE + 1)
    paths = [str(mount.path / "large")]
    expected = FileDigests().get_versions(paths)
    read_counts = mount.take_request_counts()["read"]
    with contextlib.ExitStack() as clients, ThreadPoolExecutor() as pool:
        snapshots = [clients.enter_context(connect_snapshot(cluster, 2)) for _ in range(4)]
        assert list(pool.map(lambda files: files.get_versions(paths), snapshots)) == [expected] * 4
    assert mount.take_request_counts()["read"] == read_counts


RESTRICTIONS = {
    "file mode": "chmod 600 3/3.nc",
    "directory mode": "chmod 700 3",
    "file ACL": "setfacl -m u:{user}:- 3/3.nc",
    "directory ACL": "setfacl -m u:{user}:- 3",
}


@pytest.mark.parametrize("restriction", RESTRICTIONS)
def test_file_that_only_the_workers_may_read_has_no_version(cluster, mount, restriction):
    user = 54321
    if "ACL" in restriction and not shutil.which("setfacl"):
        pytest.skip("needs setfacl")
    subprocess.run(RESTRICTIONS[restriction].format(user=user), shell=True, cwd=mount.source, check=True)
    with connect_snapshot(cluster, 2) as files, act_as_user(user):
        for directory in (mount.path, mount.source):
            paths = [f"{directory}/{name}" for name in NAMES]
            expected = [os.access(path, os.R_OK) for path in paths]
            assert expected[2:4] == [True, False]
            assert list(map(is_signature, files.get_stamps(paths))) == expected


@contextlib.contextmanager
def act_as_user(user):
    os.setresuid(user, user, 0)
    try:
        yield
    finally:
        os.setresuid(0, 0, 0)
