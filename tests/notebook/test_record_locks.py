"""Hashing and storing a file leave the notebook's POSIX locks on it in place."""

import contextlib
import fcntl
import os
import sqlite3
import subprocess
import sys
from unittest import mock

import pytest

from recell.formats.file_content import hash_file
from recell.tracing.outputs.backups import Backups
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


@pytest.mark.parametrize(
    ("has_query", "content"),
    [
        pytest.param(False, "content", id="no F_OFD_GETLK"),
        pytest.param(True, "SQLite format 3\0", id="lock on a database after the query"),
        pytest.param(
            True,
            "content",
            id="unannounced lock on another file after the query",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="the close follows the query"),
        ),
    ],
)
def test_hashing_keeps_a_lock_that_no_query_reports(tmp_path, monkeypatch, has_query, content):
    (path := tmp_path / "locked").write_text(content)
    hash_file(str(path))  # Closes the descriptors that other tests left retained.
    with open(path, "r+") as file:

        def lock_after_query(*arguments, query=fcntl.fcntl):
            result = query(*arguments)
            fcntl.lockf(file, fcntl.LOCK_EX)
            return result

        with monkeypatch.context() as patch:
            if has_query:
                patch.setattr(fcntl, "fcntl", lock_after_query)
            else:
                patch.delattr(fcntl, "F_OFD_GETLK")
                fcntl.lockf(file, fcntl.LOCK_EX)
            hash_file(str(path))
        process = subprocess.run([sys.executable, "-c", TRY_LOCK, path], capture_output=True, text=True)
        assert "BlockingIOError" in process.stderr


LOCK_DURING_HASHING = """import fcntl, os, subprocess, sys, threading
from recell.formats import file_locks
from recell.formats.file_content import hash_file
from recell.tracing.tracer import install_hooks

def take_lock():
    global file
    file = open('locked', 'r+')
    %s

def lock_after_query(descriptor, query=file_locks._may_be_locked):
    result = query(descriptor)
    thread.start()
    thread.join(0.2)  # It is expected to wait for the close.
    return result

install_hooks()
thread, file_locks._may_be_locked = threading.Thread(target=take_lock), lock_after_query
hash_file('locked')
thread.join()
subprocess.run([sys.executable, '-c', sys.argv[1], 'locked'])
"""


@pytest.mark.parametrize(
    "statement",
    [
        "fcntl.lockf(file, fcntl.LOCK_EX)",
        "os.lockf(file.fileno(), os.F_LOCK, 0)",
        "fcntl.fcntl(file, fcntl.F_SETLK, file_locks.LOCK_STRUCT.pack(fcntl.F_RDLCK, 0, 0, 0, 0))",
    ],
)
def test_hashing_keeps_a_lock_that_another_thread_takes_before_the_close(tmp_path, statement):
    (tmp_path / "locked").write_text("content")
    command = [sys.executable, "-c", LOCK_DURING_HASHING % statement, TRY_LOCK]
    assert "BlockingIOError" in subprocess.run(command, cwd=tmp_path, capture_output=True, text=True).stderr
