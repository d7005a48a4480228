"""Hashing and storing a file leave the notebook's POSIX locks on it in place."""

import contextlib
import fcntl
import gc
import os
import random
import sqlite3
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest

from recell.formats.file_content import hash_file
from recell.formats.file_locks import open_preserving_locks
from recell.formats.isolated_threads import acquire_isolated_thread
from recell.tracing.outputs.backups import Backups
from recell.tracing.recording.early_threads import EarlyThreads
from tests.support.notebooks import Project

TRY_LOCK = "import fcntl, sys; fcntl.lockf(open(sys.argv[1], 'r+'), fcntl.LOCK_EX | fcntl.LOCK_NB)"
INSERT_PROGRAM = """import sqlite3
connection = sqlite3.connect('a.db')
connection.execute('insert into t values(2)')
connection.commit()
connection.close()
"""


def test_hashing_keeps_a_lock_with_one_descriptor(tmp_path):
    path, other_path = tmp_path / "locked", tmp_path / "other"
    for item in (path, other_path):
        item.write_text("content")
    expected, descriptor_count = hash_file(str(path)), len(os.listdir("/dev/fd"))
    with open(path, "r+") as file:
        fcntl.lockf(file, fcntl.LOCK_EX)
        assert [hash_file(str(path)) for _ in range(5)] == [expected] * 5
        process = subprocess.run([sys.executable, "-c", TRY_LOCK, path], capture_output=True, text=True)
        assert "BlockingIOError" in process.stderr
        assert len(os.listdir("/dev/fd")) <= descriptor_count + 2
    hash_file(str(other_path))
    assert str(path) not in [os.path.realpath(f"/dev/fd/{name}") for name in os.listdir("/dev/fd")]


def test_backup_keeps_a_lock(tmp_path):
    (path := tmp_path / "locked").write_text("content")
    view = mock.Mock(environ={"RECELL_HOME": str(tmp_path)})
    backups = Backups(view, mock.Mock(), mock.Mock(get_versions=lambda paths: [None]), 0.0)
    with open(path, "r+") as file:
        fcntl.lockf(file, fcntl.LOCK_EX)
        backups.save_files([str(path)])
        process = subprocess.run([sys.executable, "-c", TRY_LOCK, path], capture_output=True, text=True)
        assert "BlockingIOError" in process.stderr
    assert hash_file(backups.paths[0]) == hash_file(str(path))


@pytest.mark.parametrize("exists", [True, False])
def test_wal_database_keeps_the_commits_of_other_processes(cluster, tmp_path, exists):
    project, schema = Project(tmp_path), "pragma journal_mode=wal; create table if not exists t(x)"
    project.write_file("insert.py", INSERT_PROGRAM)
    if exists:
        with contextlib.closing(sqlite3.connect(project.directory / "a.db")) as connection:
            connection.executescript(schema)
    connect = f"connection = sqlite3.connect('a.db')\nconnection.executescript({schema!r})\n"
    insert = "connection.execute('insert into t values(1)')\nconnection.commit()"
    program = "subprocess.check_call([sys.executable, 'insert.py'])"
    cells = ["import sqlite3, subprocess, sys", connect + insert, program, insert, program]
    project.run([*cells, "connection.close()"])
    with contextlib.closing(sqlite3.connect(project.directory / "a.db")) as connection:
        assert connection.execute("select x from t").fetchall() == [(1,), (2,), (1,), (2,)]


LOCK_BEFORE_CLOSE = """import ctypes, fcntl, os, posix, subprocess, sys, threading
from concurrent.futures import ThreadPoolExecutor
from recell.formats import isolated_threads
from recell.formats.file_content import hash_file
from recell.tracing.files.hashing import FileRange, hash_ranges
from recell.tracing.files.signatures import get_signature

def take_lock():
    assert ctypes.CDLL(None).lockf(os.open(path, os.O_RDWR), os.F_LOCK, ctypes.c_long(0)) == 0

def lock_and_close(descriptor, close=os.close):
    if os.path.samestat(os.fstat(descriptor), os.stat(path)):
        executor.submit(take_lock).result()
    close(descriptor)

path, executor = os.path.abspath('locked'), ThreadPoolExecutor(1)
executor.submit(int).result()
os.close = posix.close = lock_and_close
%s
os.close = posix.close = lock_and_close.__defaults__[0]
subprocess.run([sys.executable, '-c', sys.argv[1], path])
"""
REFUSE_UNSHARING = "isolated_threads._CLOSE_RANGE, isolated_threads._CLONE_FILES = 9999, -1"
SECOND_HASH = """import fcntl, io, os, subprocess, sys
from recell.formats.content import get_digest
from recell.formats.merkle import hash_stream
from recell.tracing.files.hashing import FileRange, hash_ranges
from recell.tracing.files.signatures import get_signature
path, digest = os.path.abspath('locked'), get_digest(hash_stream(io.BytesIO(b'content')))
fcntl.lockf(file := open(path, 'r+'), fcntl.LOCK_EX)
assert hash_ranges([FileRange(path, get_signature(os.stat(path)))], 0, {path: digest})[0]
subprocess.run([sys.executable, '-c', sys.argv[1], path])
"""
WITHOUT_LOCK_QUERY = """import fcntl, subprocess, sys
from recell.formats.file_content import hash_file
del fcntl.F_OFD_GETLK
fcntl.lockf(file := open('locked', 'r+'), fcntl.LOCK_EX)
hash_file('locked')
subprocess.run([sys.executable, '-c', sys.argv[1], 'locked'])
"""


@pytest.mark.parametrize(
    "script",
    [
        pytest.param(LOCK_BEFORE_CLOSE % "hash_file(path)", id="stream"),
        pytest.param(LOCK_BEFORE_CLOSE % "os.truncate(path, 1 << 21); hash_file(path)", id="long stream"),
        pytest.param(
            LOCK_BEFORE_CLOSE % "assert hash_ranges([FileRange(path, get_signature(os.stat(path)))], 0)[0]",
            id="ranges",
        ),
        pytest.param(
            LOCK_BEFORE_CLOSE % "isolated_threads._CLOSE_RANGE = 9999; hash_file(path)", id="no close_range"
        ),
        pytest.param(
            LOCK_BEFORE_CLOSE % f"{REFUSE_UNSHARING}; hash_file(path)", id="no close_range and no unshare"
        ),
        pytest.param(SECOND_HASH, id="one thread and a second hash"),
        pytest.param(WITHOUT_LOCK_QUERY, id="one thread and no F_OFD_GETLK"),
        pytest.param(WITHOUT_LOCK_QUERY.replace("del fcntl.F_OFD_GETLK", ""), id="one thread"),
    ],
)
def test_hashing_keeps_a_lock_that_is_taken_before_the_close(tmp_path, script):
    (tmp_path / "locked").write_text("content")
    command = [sys.executable, "-c", script, TRY_LOCK]
    assert "BlockingIOError" in subprocess.run(command, cwd=tmp_path, capture_output=True, text=True).stderr


SUPERVISOR_READ = """import fcntl, socket, types
from recell.formats.file_locks import open_descriptor
from recell.tracing.seccomp import supervisor

def count_lock_queries():
    commands = []
    fcntl.fcntl = lambda *arguments: commands.append(arguments[1]) or send_command(*arguments)
    with open_descriptor('input'):
        pass
    print(commands.count(fcntl.F_OFD_GETLK))

send_command = fcntl.fcntl
count_lock_queries()
supervisor._EventLoop = lambda *arguments: types.SimpleNamespace(serve_tracees=count_lock_queries)
supervisor.run_supervisor(socket.socket(socket.AF_UNIX).detach(), 'staging')
"""


@pytest.mark.skipif(sys.platform != "linux", reason="Only Linux has a supervisor")
def test_supervisor_closes_an_input_without_a_lock_query(tmp_path):
    (tmp_path / "input").write_text("content")
    output = subprocess.check_output([sys.executable, "-u", "-c", SUPERVISOR_READ], cwd=tmp_path, text=True)
    assert output.split() == ["1", "0"]


def test_cell_is_restored_where_the_system_refuses_to_unshare_descriptors(cluster, tmp_path):
    project = Project(tmp_path)
    project.write_file("input.txt", "content")
    cells = [
        f"from recell.formats import isolated_threads\n{REFUSE_UNSHARING}",
        "open('output.txt', 'w').write(open('input.txt').read())",
    ]
    assert project.run(cells).executed == [1, 2]
    (project.directory / "output.txt").unlink()
    assert project.run(cells).executed == []
    assert (project.directory / "output.txt").read_text() == "content"


@pytest.mark.parametrize("generation", [0, 2])
def test_isolated_thread_runs_no_finalizer(generation):
    class Cycle:
        def __init__(self):
            self.reference = self

        def __del__(self):
            thread_ids.append(threading.get_ident())

    thread_ids = []
    with (
        ThreadPoolExecutor(1) as pool,
        contextlib.closing(pool.submit(acquire_isolated_thread).result()) as thread,
    ):
        gc.collect()
        Cycle()
        thread.call_function(gc.collect, generation)
        isolated_id = thread.call_function(threading.get_ident)
    gc.collect()
    assert thread_ids and isolated_id not in thread_ids


@pytest.mark.parametrize("size", [0, 65535, 65536, 3_000_000])
def test_isolated_file_has_the_content(tmp_path, size):
    (path := tmp_path / "input").write_bytes(content := random.Random(0).randbytes(size))

    def read_parts():
        with open_preserving_locks(str(path)) as file:
            head, rest = file.read(10), file.read()
            file.seek(size // 2)
            return head + rest, file.read(100_000)

    with ThreadPoolExecutor(1) as pool:
        assert pool.submit(read_parts).result() == (content, content[size // 2 :][:100_000])


def test_isolated_thread_is_no_early_thread():
    with (
        ThreadPoolExecutor(1) as pool,
        contextlib.closing(pool.submit(acquire_isolated_thread).result()) as thread,
    ):
        thread_id = thread.call_function(threading.get_native_id)
        (early_threads := EarlyThreads())._known_ids.discard(thread_id)
        early_threads._add_new_threads()
        assert thread_id not in early_threads.names


def test_collection_on_an_isolated_thread_lets_another_thread_resize_a_tuple():
    def collect_garbage():
        with contextlib.closing(acquire_isolated_thread()) as thread:
            for _ in range(10):
                thread.call_function(gc.collect, 1)

    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(collect_garbage)
        while not future.done():
            assert len(tuple(item for item in range(100_000))) == 100_000
        future.result()
