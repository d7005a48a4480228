"""The watch of a cell's files, with its event reader delayed."""

import ctypes
import errno
import fcntl
import os

import pytest

from recell.formats.file_locks import LOCK_STRUCT
from recell.tracing.files.timestamps import is_settled
from recell.tracing.outputs import close_watch, writer_locks
from recell.tracing.outputs.close_watch import CloseWatch, _start_event_reader
from tests.support.cluster import wait_until


@pytest.mark.parametrize("is_overwritten", [False, True])
def test_unread_close_does_not_hide_another_writer(tmp_path, is_overwritten):
    path, watch = tmp_path / "shared.txt", CloseWatch()
    watch.add_open(str(path))
    with watch._events:  # Blocks the reader.
        path.write_text("first")
        if is_overwritten:
            path.write_text("other")
    overwritten_paths, _ = watch.close()
    assert overwritten_paths == ({str(path)} if is_overwritten else set())


@pytest.mark.parametrize("is_new", [False, True])
@pytest.mark.parametrize("is_renamed", [False, True])
def test_merged_closes_do_not_hide_another_writer(tmp_path, is_new, is_renamed):
    path, watch = tmp_path / "shared.txt", CloseWatch()
    if not is_new:
        path.touch()
    watch.add_open(str(path))
    with watch._events, path.open("wb", buffering=0) as own_file:
        own_file.write(b"first")
        path.write_text("other")
    if is_renamed:
        watch.add_rename(str(path), str(tmp_path / "final.txt"), {"": False})
        path.rename(tmp_path / "final.txt")
    assert watch.close()[0] == {str(path)}


def test_consecutive_opens_and_closes_do_not_hide_another_writer(tmp_path):
    path, watch = tmp_path / "shared.txt", CloseWatch()
    path.touch()
    watch.add_open(str(path))
    with watch._events, path.open("ab", buffering=0), path.open("ab", buffering=0) as other_file:
        other_file.write(b"other")
    assert watch.close()[0] == {str(path)}


@pytest.mark.parametrize("is_reader_closed", [False, True])
def test_reader_that_outlasts_the_writer_is_no_conflict(tmp_path, is_reader_closed):
    path, watch = tmp_path / "log.txt", CloseWatch()
    watch.add_open(str(path))
    with path.open("w") as writer:
        writer.write("line")
        reader = path.open()
    with reader:
        if is_reader_closed:
            reader.close()
        overwritten_paths, versions = watch.close()
    assert not overwritten_paths
    assert list(versions) == [str(path)]


@pytest.mark.parametrize("is_new", [False, True])
def test_file_is_not_read_while_the_cell_has_it_open(tmp_path, monkeypatch, is_new):
    path, sampled_contents = tmp_path / "result.npy", []

    def fetch_coarse_status(path, **options):
        return os.stat_result(tuple(os.stat(path, **options)), {"st_ctime_ns": 0, "st_mtime_ns": 0})

    def open_for_sample(_):
        sampled_contents.append(path.read_bytes())
        return path.open("rb")

    monkeypatch.setattr(close_watch, "fetch_status", fetch_coarse_status)
    monkeypatch.setattr(close_watch, "open_preserving_locks", open_for_sample)
    if not is_new:
        path.write_bytes(b"old")
    watch = CloseWatch()
    watch.add_open(str(path))
    with path.open("wb", buffering=0) as file:
        file.write(b"header")
        path.chmod(0o600)
        watch.add_open(str(path))
        path.open("ab").close()
        watch.add_read(str(path))
        file.write(b" and data")
    overwritten_paths, versions = watch.close()
    assert sampled_contents == [b"old"] * (not is_new) + [b"header and data"]
    assert (overwritten_paths, versions) == (set(), {str(path): [close_watch.read_version(str(path))]})


def create_independent_watch():
    """Return a watch with its own inotify instance, as in another process."""
    _start_event_reader.cache_clear()
    return CloseWatch()


@pytest.mark.parametrize("delayed_index", [0, 1])
def test_two_cells_see_each_other_although_all_their_events_merge(tmp_path, delayed_index):
    path, watches = tmp_path / "shared.txt", [create_independent_watch() for _ in range(2)]
    for watch in watches:
        watch.add_open(str(path))
    delayed_watch = watches.pop(delayed_index)
    with delayed_watch._events:
        with watches[0]._events, path.open("wb", buffering=0) as first, path.open("wb", buffering=0) as other:
            first.write(b"first")
            other.write(b"other")
        assert watches[0].close()[0] == {str(path)}
    assert delayed_watch.close()[0] == {str(path)}


def test_cell_is_no_conflict_for_other_names_or_after_its_close(tmp_path):
    earlier_watch, later_watch = create_independent_watch(), create_independent_watch()
    for name in ("open.txt", "closed.txt", "removed.txt"):
        earlier_watch.add_open(str(tmp_path / name))
    (tmp_path / "closed.txt").write_text("first")
    earlier_watch.add_removal(str(tmp_path / "removed.txt"))
    for name in ("other.txt", "closed.txt", "removed.txt"):
        later_watch.add_open(str(tmp_path / name))
        (tmp_path / name).write_text("other")
    assert later_watch.close()[0] == set()
    assert earlier_watch.close()[0] == {str(tmp_path / "closed.txt")}


@pytest.mark.parametrize("is_written", [False, True])
def test_two_cells_that_open_one_file_conflict_only_if_it_changes(tmp_path, is_written):
    """SQLite opens a database for writing in order to read it."""
    path, watches = tmp_path / "shared.db", [create_independent_watch() for _ in range(2)]
    path.write_text("old")
    wait_until(lambda: is_settled(str(path), path.stat()))
    for watch in watches:
        watch.add_open(str(path))
    with path.open("r+") as first, path.open("r+"):
        first.write("new" if is_written else "")
    assert [watch.close()[0] for watch in watches] == [{str(path)} if is_written else set()] * 2


def test_cell_keeps_its_posix_lock_on_a_file_that_another_cell_has_open(tmp_path):
    path, watches = tmp_path / "shared.db", [create_independent_watch() for _ in range(2)]
    for watch in watches:
        watch.add_open(str(path))
    with path.open("w") as file:
        fcntl.lockf(file, fcntl.LOCK_EX)
        for watch in watches:
            watch.close()
        reply = fcntl.fcntl(file, fcntl.F_OFD_GETLK, LOCK_STRUCT.pack(fcntl.F_WRLCK, 0, 0, 0, 0))
    assert LOCK_STRUCT.unpack(reply)[0] == fcntl.F_WRLCK


def test_open_file_stays_locked_and_watched_beyond_the_bounds(tmp_path, monkeypatch):
    monkeypatch.setattr(close_watch, "MAX_WATCH_COUNT", 2)
    monkeypatch.setattr(writer_locks, "MAX_DIRECTORY_COUNT", 2)
    path, watch, other_watch = tmp_path / "shared.txt", create_independent_watch(), create_independent_watch()
    watch.add_open(str(path))
    with path.open("wb", buffering=0) as file:
        for index in range(5):
            (directory := tmp_path / str(index)).mkdir()
            watch.add_open(str(directory / "file"))
            (directory / "file").write_text("")
        other_watch.add_open(str(path))
        path.write_text("other")
        file.write(b"first")
    assert other_watch.close()[0] == watch.close()[0] == {str(path)}


@pytest.mark.parametrize("function", ["inotify_init1", "inotify_add_watch"])
def test_file_that_cannot_be_watched_is_a_failure(tmp_path, monkeypatch, function):
    def fail_call(*arguments):
        ctypes.set_errno(errno.ENOSPC)
        return -1

    with monkeypatch.context() as patch:
        patch.setattr(close_watch.libc, function, fail_call)
        watch = create_independent_watch()
        watch.add_open(str(tmp_path / "file"))
        watch.close()
    assert "fs.inotify.max_user_watches" in watch.failure
    watch = CloseWatch()
    watch.add_open(str(tmp_path / "file"))
    watch.add_open(str(tmp_path / "absent/file"))
    watch.close()
    assert not watch.failure


def test_lost_events_are_a_failure_and_keep_the_versions_of_closed_files(tmp_path):
    watch = create_independent_watch()
    for name in ("closed", "open"):
        watch.add_open(str(tmp_path / name))
    (tmp_path / "closed").write_text("")
    with watch._events:
        watch.handle_event(-1, close_watch._IN_Q_OVERFLOW, "")
    assert list(watch.close()[1]) == [str(tmp_path / "closed")]
    assert "max_queued_events" in watch.failure
