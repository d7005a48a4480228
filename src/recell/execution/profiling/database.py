"""A store node's profiles on its disk. They are for display only, so they have one copy and no fsync."""

import contextlib
import logging
import sqlite3
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec

from recell.execution.profiling.messages import MAX_RUN_COUNT, ProfiledRun

RETENTION = 30 * 86_400

_SCHEMA = """
PRAGMA synchronous = OFF;
CREATE TABLE IF NOT EXISTS parts (
    name, run_id, user, start_time, end_time, task_count, core_time, part_id PRIMARY KEY, data
);
CREATE INDEX IF NOT EXISTS runs ON parts (name, run_id, start_time);
CREATE INDEX IF NOT EXISTS ends ON parts (end_time);
"""
_LIST_RUNS = f"""
SELECT name, run_id, user, min(start_time), max(end_time), sum(task_count), sum(core_time) FROM parts
WHERE {{}} GROUP BY name, run_id ORDER BY 4 DESC LIMIT {MAX_RUN_COUNT}
"""
_RECENT_PARTS = "(name, run_id) IN (SELECT name, run_id FROM parts ORDER BY end_time DESC LIMIT 1000)"
_DELETE_EARLIER_RUNS = f"""
DELETE FROM parts WHERE name = ?1 AND run_id IN (
    SELECT run_id FROM parts WHERE name = ?1 GROUP BY run_id
    ORDER BY min(start_time) DESC LIMIT -1 OFFSET {MAX_RUN_COUNT}
)
"""
_logger = logging.getLogger(__name__)


class StoredPart(NamedTuple):
    """`data` is an encoded CellProfile, with the totals in `run`. It replaces the last one of `part_id`."""

    run: ProfiledRun
    part_id: bytes
    data: bytes


class ProfileDatabase:
    """Use it on one thread. After an error, it returns nothing, and replaces a damaged file."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._connection: sqlite3.Connection | None = None

    def save_parts(self, parts: list[StoredPart]) -> None:
        with self._tolerate_errors(), self._connect() as connection:
            rows = [(*msgspec.structs.astuple(item.run), item.part_id, item.data) for item in parts]
            connection.executemany("REPLACE INTO parts VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)", rows)
            connection.executemany(_DELETE_EARLIER_RUNS, {(item.run.name,) for item in parts})
            connection.execute("DELETE FROM parts WHERE end_time < ?", [time.time() - RETENTION])

    def list_runs(self, name: str) -> list[ProfiledRun]:
        with self._tolerate_errors():
            query = _LIST_RUNS.format("name = ?" if name else _RECENT_PARTS)
            return [ProfiledRun(*row) for row in self._connect().execute(query, [name] if name else [])]
        return []

    def load_parts(self, name: str, run_id: str) -> list[bytes]:
        with self._tolerate_errors():
            query = "SELECT data FROM parts WHERE name = ? AND run_id = ?"
            return [data for (data,) in self._connect().execute(query, [name, run_id])]
        return []

    def close(self) -> None:
        if connection := self._connection:
            self._connection = None
            connection.close()

    def _connect(self) -> sqlite3.Connection:
        if self._connection is None:
            self._connection = sqlite3.connect(self._path)
            self._connection.executescript(_SCHEMA)
        return self._connection

    @contextlib.contextmanager
    def _tolerate_errors(self) -> Iterator[None]:
        try:
            yield
        except (sqlite3.DatabaseError, UnicodeDecodeError) as error:  # A message may quote damaged bytes.
            _logger.warning("cannot use the profiles in %s: %s", self._path, error)
            self.close()
            if not isinstance(error, sqlite3.OperationalError):  # That includes a full disk.
                with contextlib.suppress(OSError):
                    self._path.unlink()
