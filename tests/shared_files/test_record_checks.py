"""Workers check a large record by its digest, with the outcome that the client's own check would have."""

import contextlib
import itertools
import math
import os
import random
import signal
import tempfile
import threading
import time
import types
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import pytest

from recell.cluster.blocking_store import BlockingStore
from recell.formats.content import Payload
from recell.formats.merkle import CHUNK_SIZE
from recell.formats.records import encode_record
from recell.formats.trace import Observation, ObservationKind
from recell.tracing.files import checks, digests, record_checks, record_serving, snapshot
from recell.tracing.files.delegation import MAX_LISTINGS_PER_CHECK, MAX_SHARD_LENGTH, plan_record_shards
from recell.tracing.files.digests import FileDigests
from recell.tracing.files.mounts import Mount, get_mount_table
from recell.tracing.files.observation_tables import ObservationTable
from recell.tracing.files.record_shards import (
    MIN_SHARDED_LISTING_COUNT,
    ShardRequest,
    decode_shard,
    hash_process_context,
    summarize_record,
)
from recell.tracing.files.snapshot import FileSnapshot
from recell.tracing.files.states import get_directory_signature, hash_listing, list_directory
from recell.tracing.files.status import StatusReader
from recell.tracing.files.threads import MAX_IO_THREADS
from recell.tracing.locations.paths import PathMapper, strip_selector
from recell.tracing.observations import validation
from recell.tracing.view import capture_view
from tests.shared_files.test_worker_checks import NAMES, act_as_user, change_files, connect_snapshot
from tests.support.cluster import wait_until
from tests.support.network_file_system import can_mount, mount_network_file_system
from tests.support.notebooks import Project
from tests.support.traced_process import TracedProcess

CHANGED_SUBJECTS = sorted(f"./data/{NAMES[index]}" for index in (0, 300, 500, -1))


@pytest.fixture(params=["local", "shared"])
def site(request, monkeypatch):
    """`source` has the files, which the notebook's directory `root` reaches through the link `data`."""
    monkeypatch.setattr(validation, "MIN_DELEGATED_RECORD_SIZE", 1)
    with contextlib.ExitStack() as stack:
        root = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/tmp")))
        root.chmod(0o755)
        source, mount = root / "source", None
        for name in NAMES[:-1]:
            (source / name).parent.mkdir(parents=True, exist_ok=True)
            (source / name).write_text("old")
        if request.param == "shared":
            if not can_mount():
                pytest.skip("needs root and /dev/fuse")
            mount = stack.enter_context(mount_network_file_system(source, root / "mount", cache_timeout=600))
        (root / "data").symlink_to("mount" if mount else "source")
        versions = FileDigests().get_versions([str(source / name) for name in NAMES[:-1]])
        observations = [
            Observation(ObservationKind.FILE, f"./data/{name}", version.digest, version.signature)
            for name, version in zip(NAMES, versions, strict=False)
        ]
        observations.append(Observation(ObservationKind.PROBE, f"./data/{NAMES[-1]}", b""))
        yield types.SimpleNamespace(root=root, source=source, mount=mount, observations=observations)


def check_record(site, files, observations=None):
    """Return the changed subjects, and whether the client fetched the record."""
    store, fetched = files.digests.workers._store, []
    (record,) = store.put([encode_record(sorted(observations or site.observations))])
    counting_store = types.SimpleNamespace(get=lambda items: fetched.append(items) or store.get(items))
    validator = validation.Validator(capture_view(site.root), files)
    changes = validator.find_record_changes(record, counting_store, lambda: None)
    return sorted(item.subject for item in changes), bool(fetched)


def test_client_learns_the_changes_without_the_record(cluster, site):
    with connect_snapshot(cluster, 2) as files:
        assert check_record(site, files) == ([], False)
        change_files(site.source)
        assert check_record(site, files)[0] == CHANGED_SUBJECTS


def test_early_check_with_large_responses_is_left_to_the_lookup(cluster, site, monkeypatch):
    monkeypatch.setattr(record_checks, "MIN_DELEGATED_RECORD_SIZE", 1)
    change_files(site.source)
    with connect_snapshot(cluster, 2) as files:
        files.begin_period()
        store = files.digests.workers._store
        records = store.put([encode_record(sorted(site.observations))])
        validation.Validator(capture_view(site.root), files).start_record_checks(records, store)
        (future,) = files._early_checks.values()
        assert isinstance(future.exception(), record_checks.PostponedCheckError)
        assert check_record(site, files)[0] == CHANGED_SUBJECTS


def test_files_of_an_absent_directory_need_no_call_each(tmp_path, monkeypatch):
    (tmp_path / "present").mkdir()
    (tmp_path / "present/50").touch()
    paths, check_path = [], checks.check_path
    monkeypatch.setattr(
        checks, "check_path", lambda path, reader: paths.append(path) or check_path(path, reader)
    )
    names = [f"{directory}/{index}" for directory in ("absent", "present") for index in range(100)]
    stamps = checks.check_paths([f"{tmp_path}/{name}" for name in names], StatusReader())
    assert list(itertools.compress(names, stamps)) == ["present/50"]
    assert sum("/absent/" in path.removeprefix(str(tmp_path)) for path in paths) <= MAX_IO_THREADS


def test_workers_check_the_listings_of_a_record(cluster, site):
    for index in range(MIN_SHARDED_LISTING_COUNT):
        (site.source / f"tree/{index}").mkdir(parents=True)
        (site.source / f"tree/{index}/tas.nc").touch()
    with TracedProcess(site.root) as process:
        trace = process.execute("import glob; glob.glob('data/tree/*/*.nc')").trace
    observations = [item for item in trace.observations if item.kind is not ObservationKind.IDENTITY]
    with connect_snapshot(cluster, 2) as files:
        (record,) = files.digests.workers._store.put([encode_record(observations)])
        unproven = files.find_unproven_observations(record, PathMapper(capture_view(site.root)), None)
        assert not [item for item in unproven if "data/tree/" in item.subject and "*.nc" in item.subject]
        (site.source / "tree/7/pr.nc").touch()
        (site.source / "tree/8/notes.txt").touch()
        (site.source / "tree/9/tas.nc").unlink()
        subjects, _ = check_record(site, files, observations)
    assert list(map(strip_selector, subjects)) == ["./data/tree/7", "./data/tree/9"]


def test_range_of_a_record_equals_its_slice(cluster):
    data = random.Random(0).randbytes(3 * CHUNK_SIZE + 5)
    with contextlib.closing(BlockingStore(cluster.config)) as store:
        for size in (100, CHUNK_SIZE, CHUNK_SIZE + 1, len(data)):
            (content,) = store.put([Payload([data[:size]])])
            for start, end in itertools.combinations([0, 7, size // 2, size - size % CHUNK_SIZE, size], 2):
                if start <= end:
                    assert store.run(store.contents.get_range(content, start, end)) == data[start:end]


def test_replaced_link_to_the_files_is_noticed(cluster, site):
    with connect_snapshot(cluster, 2) as files:
        assert check_record(site, files) == ([], False)
        (site.root / "data").unlink()
        assert len(check_record(site, files)[0]) == len(NAMES) - 1


@pytest.mark.parametrize("path", ["3/3.nc", "3"])
def test_file_that_only_the_workers_may_read_counts_as_changed(cluster, site, path):
    if os.geteuid():
        pytest.skip("needs root")
    (site.source / path).chmod(0o700)
    (version,) = FileDigests().get_versions([str(site.source / "3/3.nc")])
    site.observations[3] = Observation(
        ObservationKind.FILE, "./data/3/3.nc", version.digest, version.signature
    )
    with connect_snapshot(cluster, 2) as files:
        assert check_record(site, files) == ([], False)
        with act_as_user(54321):
            assert "./data/3/3.nc" in check_record(site, files)[0]


def test_changes_are_noticed_after_record_processes_and_workers_are_killed(create_cluster, site):
    cluster = create_cluster(stores=2, workers=2)
    with connect_snapshot(cluster, 2) as files:
        assert check_record(site, files) == ([], False)
        change_files(site.source)
        process_ids = list_record_processes(cluster)
        assert site.mount or process_ids
        for process_id in process_ids:
            os.kill(process_id, signal.SIGKILL)
        assert check_record(site, files)[0] == CHANGED_SUBJECTS
        cluster.kill_nodes("worker-0", "worker-1")
        assert check_record(site, files) == (CHANGED_SUBJECTS, True)


@pytest.mark.parametrize("site", ["local"], indirect=True)
def test_record_process_that_hangs_is_replaced(site, monkeypatch):
    (frame,) = encode_record(site.observations).frames
    server = record_serving.FileServer(lambda record, start, end: frame[start:end], 1)
    (shard,) = summarize_record(frame).split_record(b"record", 1)
    locations = {f"./data/{path.name}": str(path) for path in site.source.iterdir()}
    request = msgspec.msgpack.encode(ShardRequest(shard, locations, None, [], hash_process_context()))
    response = server.serve_request(request)
    (slot,) = server._assignments.values()
    with slot._process as stopped_process, ThreadPoolExecutor() as pool, monkeypatch.context() as patch:
        patch.setattr(record_serving, "SHARD_TIMEOUT", 0.1)
        stopped_process.send_signal(signal.SIGSTOP)
        try:
            assert pool.submit(server.serve_request, request).result(timeout=60) is None
        finally:
            stopped_process.kill()
    assert server.serve_request(request) == response is not None
    slot._process.communicate()


def list_record_processes(cluster):
    """Return the ids of those whose parent is a node of `cluster`."""
    process_ids = []
    for directory in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if b"files.record_process" in (directory / "cmdline").read_bytes():
                parent_id = (directory / "stat").read_text().rpartition(")")[2].split()[1]
                parent_command = Path(f"/proc/{parent_id}/cmdline").read_bytes()
                if os.fsencode(Path(cluster.cluster_file).parent) in parent_command:
                    process_ids.append(int(directory.name))
    return process_ids


@pytest.mark.parametrize("site", ["shared"], indirect=True)
def test_shared_file_is_checked_once_per_period_unless_the_run_changes_it(cluster, site):
    paths = [f"{site.root}/data/{name}" for name in NAMES[:-1]]
    with connect_snapshot(cluster, 2) as files:
        files.begin_period()
        assert check_record(site, files) == ([], False)
        (site.source / NAMES[1]).write_text("new")
        files.invalidate([paths[1]])
        site.mount.take_request_counts()
        assert check_record(site, files, site.observations[1:-1])[0] == [f"./data/{NAMES[1]}"]
        expected = FileSnapshot(FileDigests()).get_stamps([f"{site.source}/{name}" for name in NAMES[:-1]])
        assert files.get_stamps(paths) == expected
        assert set(site.mount.take_request_counts(".nc")["getattr"]) == {f"/{NAMES[1]}"}


@pytest.mark.parametrize("site", ["shared"], indirect=True)
def test_directory_that_the_run_replaces_loses_its_proof(cluster, site):
    with connect_snapshot(cluster, 2) as files:
        files.begin_period()
        assert check_record(site, files) == ([], False)
        (site.source / "3").rename(site.source / "moved")
        files.invalidate([f"{site.root}/data/3"])
        stamps = files.get_stamps([f"{site.root}/data/{name}" for name in NAMES[:-1]])
        assert [stamp == b"" for stamp in stamps] == [name.startswith("3/") for name in NAMES[:-1]]


@pytest.mark.parametrize("event", ["none", "effects", "execution"])
def test_early_check_answers_a_lookup_unless_the_run_may_have_changed_a_file(cluster, site, event):
    with connect_snapshot(cluster, 2) as files:
        files.begin_period()
        store = files.digests.workers._store
        records = store.put([encode_record(sorted(site.observations))])
        validation.Validator(capture_view(site.root), files).start_record_checks(records, store)
        (future,) = files._early_checks.values()
        assert future.result() == []
        (site.source / NAMES[1]).write_text("new")
        if event == "effects" or (event == "execution" and site.mount):  # There, the change feed reports it.
            files.invalidate([f"{site.root}/data/{NAMES[1]}"])
        elif event == "execution":
            files.discard_lookup_results()
        assert check_record(site, files)[0] == ([] if event == "none" else [f"./data/{NAMES[1]}"])


def count_shard_checks(files):
    """Return a list that gets an item for each later check of a record's files."""
    workers, shard_checks = files.digests.workers, []
    send_checks = workers.send_checks

    def send_counted(requests, start_time, *options):
        shard_checks.extend([requests] * (start_time > -math.inf))
        return send_checks(requests, start_time, *options)

    workers.send_checks = send_counted
    return shard_checks


def test_second_record_of_the_same_files_is_checked_by_its_difference(cluster, site):
    first, second = site.observations[:-20], site.observations[10:]
    change_files(site.source)
    with connect_snapshot(cluster, 2) as files:
        files.begin_period()
        shard_checks, store = count_shard_checks(files), files.digests.workers._store
        records = store.put([encode_record(sorted(first)), encode_record(sorted(second))])
        validation.Validator(capture_view(site.root), files).start_record_checks(records, store)
        assert check_record(site, files, first)[0] == sorted(set(CHANGED_SUBJECTS) - {second[-1].subject})
        unproven = files.find_unproven_observations(records[1], PathMapper(capture_view(site.root)), None)
        assert (len(unproven), len(shard_checks)) == (22, 1)
        assert check_record(site, files, second)[0] == sorted(set(CHANGED_SUBJECTS) - {first[0].subject})
        (site.source / NAMES[50]).write_text("new")
        if site.mount:  # A running cell's writes are reported only there.
            files.invalidate([f"{site.root}/data/{NAMES[50]}"])
        assert f"./data/{NAMES[50]}" in check_record(site, files, second)[0]


@pytest.mark.parametrize("site", ["shared"], indirect=True)
def test_few_paths_do_not_wait_for_the_check_of_a_record(cluster, site):
    (site.source / "other").write_text("old")
    with connect_snapshot(cluster, 2) as files, ThreadPoolExecutor() as pool:
        files.begin_period()
        has_begun, may_continue, workers = threading.Event(), threading.Event(), files.digests.workers
        send_checks = workers.send_checks

        def send_held(requests, start_time, *options):
            if start_time > -math.inf:
                has_begun.set()
                may_continue.wait()
            return send_checks(requests, start_time, *options)

        workers.send_checks = send_held
        check = pool.submit(check_record, site, files)
        try:
            assert has_begun.wait(60)
            assert all(pool.submit(files.get_stamps, [f"{site.root}/data/other"]).result(timeout=60))
        finally:
            may_continue.set()
        assert check.result() == ([], False)


@pytest.mark.parametrize("site", ["shared"], indirect=True)
def test_rehearsal_does_not_answer_the_check_that_waits_for_file_times(cluster, site, monkeypatch):
    monkeypatch.setattr(Mount, "timestamp_delay", 1.5)
    monkeypatch.setattr(snapshot, "MIN_REHEARSAL_TIME", -math.inf)
    with connect_snapshot(cluster, 2) as files:
        workers, has_rehearsed = files.digests.workers, threading.Event()
        send_checks = workers.send_checks

        def send_in_order(requests, start_time, *options):
            if start_time > period_time:
                assert has_rehearsed.wait(60)
            responses = send_checks(requests, start_time, *options)
            if -math.inf < start_time < period_time:
                change_files(site.source)
                has_rehearsed.set()
            return responses

        workers.send_checks, period_time = send_in_order, time.monotonic()
        assert check_record(site, files)[0] == CHANGED_SUBJECTS


@pytest.mark.parametrize(
    ("source", "path_count", "max_directory_length", "expected"),
    [
        ("mfs#master", 40_000, 40_000, (32, checks.MAX_LISTINGS_PER_DIRECTORY)),
        ("mfs#master", 400_000, 400_000, (MAX_LISTINGS_PER_CHECK, 1)),
        ("mfs#master", 10**6, 10**6, (10**6 // MAX_SHARD_LENGTH, 1)),
        ("mfs#master", 400_000, 1000, (200, checks.MAX_LISTINGS_PER_DIRECTORY)),
        ("other", 400_000, 400_000, (200, checks.MAX_LISTINGS_PER_DIRECTORY)),
    ],
)
def test_listings_of_a_large_directory_are_bounded(source, path_count, max_directory_length, expected):
    assert plan_record_shards(Mount("/mount", "fuse", source), path_count, max_directory_length) == expected


@pytest.mark.parametrize(("max_listing_count", "expected_count"), [(1, 1), (8, 3)])
def test_shard_lists_a_directory_as_often_as_its_request_allows(
    create_mount, monkeypatch, max_listing_count, expected_count
):
    monkeypatch.setattr(checks, "NAMES_PER_LISTING", 10)
    mount, subjects = create_mount(is_moosefs=True), [f"./data/{index}" for index in range(30)]
    frame = b"".join(
        encode_record([Observation(ObservationKind.PROBE, item, b"") for item in subjects]).frames
    )
    summary = summarize_record(frame)
    assert summary.max_directory_length == len(subjects)
    (shard,) = summary.split_record(b"record", 1)
    locations, table_entry = {"./data": str(mount.path)}, get_mount_table().by_path[str(mount.path)]
    request = ShardRequest(shard, locations, table_entry, [], b"", max_listing_count)
    server = record_serving.FileServer(lambda _, start, end: frame[start:end], 1)
    assert server.serve_request(msgspec.msgpack.encode(request))
    assert mount.take_request_counts()["readdir"] == {"/": expected_count}


@pytest.mark.parametrize("subject_count", [0, 3, 400, 4000])
def test_table_selects_what_a_scan_would(subject_count):
    generator, kinds = random.Random(0), [ObservationKind.FILE, ObservationKind.PROBE]
    observations = sorted(
        {
            Observation(generator.choice(kinds), f"./{generator.randrange(900)}", b"%d" % (index % 2))
            for index in range(2000)
        }
    )
    subjects = {f"./{generator.randrange(1000)}" for _ in range(subject_count)}
    for selected_kinds in (kinds, kinds[1:]):
        table = ObservationTable(encode_record(observations).frames[0])
        expected = [item for item in observations if item.subject in subjects and item.kind in selected_kinds]
        assert sorted(table.select_observations(subjects, selected_kinds)) == expected


def test_large_directory_is_listed_once_per_version(cluster, tmp_path, monkeypatch):
    def find_state(pattern):
        signature = wait_until(lambda: get_directory_signature(str(tmp_path), StatusReader()))
        return FileDigests(store).find_listing_state(str(tmp_path), signature, pattern, [])

    listings = []
    monkeypatch.setattr(digests, "MIN_SHARED_DIRECTORY_SIZE", 0)
    monkeypatch.setattr(digests, "list_directory", lambda path: listings.append(path) or list_directory(path))
    with contextlib.closing(BlockingStore(cluster.config)) as store:
        for name in ("a.nc", "b.nc"):
            (tmp_path / name).touch()
            for pattern in ["*.nc", "*.txt"] * 2:
                assert find_state(pattern) == hash_listing(list_directory(str(tmp_path)), pattern, [])
    assert len(listings) == 4


def test_shards_and_others_partition_a_record():
    subjects = [f"./data/{index % 90}/{index}" for index in range(500)]
    subjects += ["./../up", "./data/1/../2/x", "/top", "./data/", "archive/a//b"]
    observations = [
        Observation(ObservationKind.FILE, subject, b"digest", b"signature") for subject in subjects
    ]
    (frame,) = encode_record(observations).frames
    record = summarize_record(frame)
    shards = record.split_record(b"record", 7)
    groups = [group for shard in shards for group in decode_shard(shard, frame[shard.start : shard.end])]
    assert sorted(record.others + [item for group in groups for item in group.observations]) == sorted(
        observations
    )
    for anchor, suffix, names, items in groups:
        assert [f"{anchor}{suffix}/{name}" for name in names] == [item.subject for item in items]
        assert ".." not in suffix
    assert len(record.file_counts) < 10


def test_run_executes_a_cell_after_one_of_its_many_files_changes(cluster, tmp_path):
    project = Project(tmp_path)
    for index in range(6000):
        project.write_file(f"data/a_long_name_of_an_input_{index}", "1")
    cells = ["import glob\nprint(sum(int(open(path).read()) for path in glob.glob('data/*')))"]
    assert project.run(cells).texts == ["6000\n"]
    assert project.run().executed == []
    assert list_record_processes(cluster)
    project.write_file("data/a_long_name_of_an_input_5999", "2")
    assert project.run().texts == ["6001\n"]


def test_restored_write_to_one_of_many_inputs_follows_the_early_check(cluster, tmp_path):
    project, name = Project(tmp_path), "data/a_long_name_of_an_input_{}"
    for index in range(6000):
        project.write_file(name.format(index), "1")
    reader = f"print(sum(int(open({name!r}.format(index)).read()) for index in range(6000)))"
    writer = f"with open({name.format(0)!r}, 'w') as file: file.write('5')"
    project.run([writer])
    project.write_file(name.format(0), "1")
    assert project.run([reader]).texts == ["6000\n"]
    result = project.run([writer, reader])
    assert (result.executed, result.texts[1]) == ([2], "6004\n")
