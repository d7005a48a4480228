"""The script that runs a `SqliteCoordinator`'s transactions. It imports only the standard library.

It reads pickled requests from stdin and writes a response or an `sqlite3.Error` for each to stdout. It never
uses either pipe inside a transaction, so it holds no lock while it waits for its parent.
"""

import os
import pickle
import sqlite3
import sys
from collections.abc import Mapping, Sequence

Request = tuple[Mapping[str, int], Mapping[str, bytes | None], Sequence[str]]
"""The arguments of `Coordinator.transact`."""
Response = tuple[int, list[tuple[bytes, bytes, int]]] | None
"""The revision and the sorted (key, value, revision) rows, or None if a condition failed."""

_LOCK_TIMEOUT = 5.0
_SCHEMA = """
PRAGMA journal_mode = WAL;
BEGIN IMMEDIATE;
CREATE TABLE IF NOT EXISTS records (key BLOB PRIMARY KEY, value BLOB NOT NULL, revision INTEGER NOT NULL);
CREATE TABLE IF NOT EXISTS state AS SELECT 1 AS revision;
COMMIT;
"""


def _serve_requests(uri: str) -> None:
    """Serve the database at `uri` until a request is None."""
    database = None
    while (request := pickle.load(sys.stdin.buffer)) is not None:
        response: Response | sqlite3.Error
        try:
            database = database or _open_database(uri)
            response = _run_transaction(database, request)
        except sqlite3.Error as error:
            response = error
        # sys.stdout.buffer may write only part of a response if PYTHONUNBUFFERED is set.
        with open(sys.stdout.fileno(), "wb", closefd=False) as output:
            output.write(pickle.dumps(response))
    if database is not None:
        database.close()


def _open_database(uri: str) -> sqlite3.Connection:
    database = sqlite3.connect(uri, uri=True, timeout=_LOCK_TIMEOUT, isolation_level=None)
    database.execute("PRAGMA synchronous = FULL")
    if not database.execute("SELECT 1 FROM sqlite_master WHERE name = 'state'").fetchall():
        database.executescript(_SCHEMA)
    return database


def _run_transaction(database: sqlite3.Connection, request: Request) -> Response:
    conditions, writes, read_prefixes = request
    execute = database.execute
    with database:
        execute("BEGIN IMMEDIATE" if writes else "BEGIN")
        for key, expected_revision in conditions.items():
            row = execute("SELECT revision FROM records WHERE key = ?", (key.encode(),)).fetchone()
            if (row[0] if row else 0) != expected_revision:
                return None
        if writes:
            execute("UPDATE state SET revision = revision + 1")
        (revision,) = execute("SELECT revision FROM state").fetchone()
        for key, value in writes.items():
            if value is None:
                execute("DELETE FROM records WHERE key = ?", (key.encode(),))
            else:
                execute("REPLACE INTO records VALUES (?, ?, ?)", (key.encode(), value, revision))
        rows = []
        for prefix in read_prefixes:
            bounds = (prefix.encode(), prefix.encode() + b"\xff")  # UTF-8 never contains 0xff.
            rows += execute("SELECT * FROM records WHERE key >= ? AND key < ?", bounds).fetchall()
    return revision, sorted(rows)


if __name__ == "__main__":
    try:
        _serve_requests(sys.argv[1])
    except (BrokenPipeError, EOFError, pickle.UnpicklingError):
        # The parent died. Closing the database would modify its files after the node counts as stopped.
        os._exit(0)
