"""The coordinator of a single-machine cluster: one SQLite database, shared by its store nodes."""

import asyncio
import sqlite3
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor

from recell.cluster.coordinator import Coordinator, Record, Snapshot
from recell.formats.errors import ClusterUnavailableError

_LOCK_TIMEOUT = 5.0
_SCHEMA = """
PRAGMA journal_mode = WAL;
BEGIN IMMEDIATE;
CREATE TABLE IF NOT EXISTS records (key BLOB PRIMARY KEY, value BLOB NOT NULL, revision INTEGER NOT NULL);
CREATE TABLE IF NOT EXISTS state AS SELECT 1 AS revision;
COMMIT;
"""


class SqliteCoordinator(Coordinator):
    """`path` may be `:memory:`."""

    def __init__(self, path: str) -> None:
        self._path = path
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="coordinator")
        try:
            self._database = sqlite3.connect(
                path, timeout=_LOCK_TIMEOUT, isolation_level=None, check_same_thread=False
            )
            self._database.execute("PRAGMA synchronous = FULL")
            if not self._database.execute("SELECT 1 FROM sqlite_master WHERE name = 'state'").fetchall():
                self._database.executescript(_SCHEMA)
        except sqlite3.Error as error:
            raise ClusterUnavailableError(f"cannot open coordinator database {path}: {error}") from None

    def close(self) -> None:
        self._executor.shutdown()
        self._database.close()

    async def _execute_transaction(
        self, conditions: Mapping[str, int], writes: Mapping[str, bytes | None], read_prefixes: Sequence[str]
    ) -> Snapshot | None:
        try:
            return await asyncio.get_running_loop().run_in_executor(
                self._executor, self._run_statements, conditions, writes, read_prefixes
            )
        except sqlite3.Error as error:
            raise ClusterUnavailableError(f"coordinator database {self._path}: {error}") from None

    def _run_statements(
        self, conditions: Mapping[str, int], writes: Mapping[str, bytes | None], read_prefixes: Sequence[str]
    ) -> Snapshot | None:
        execute = self._database.execute
        with self._database:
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
        return Snapshot(revision, {key.decode(): Record(*fields) for key, *fields in sorted(rows)})
