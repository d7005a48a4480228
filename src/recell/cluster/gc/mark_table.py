"""One node's local copy of a traversal's marks, in a temporary database."""

import itertools
import sqlite3
from collections import defaultdict
from collections.abc import Collection, Iterator, Sequence
from typing import Any

from recell.cluster.gc.marks import Mark, MarkValue, merge_values, subtract_value
from recell.cluster.placement import ObjectName
from recell.formats.batches import split_by_length
from recell.formats.digest import DIGEST_SIZE, Digest
from recell.formats.entry import Key

CACHE_KIB = 32 * 1024
# SQLite before 3.32 allows 999 parameters in a statement.
MAX_PARAMETER_COUNT = 992


def open_temporary_database(schema: str) -> sqlite3.Connection:
    """Beyond CACHE_KIB, the database spills to a temporary file."""
    database = sqlite3.connect("")
    database.executescript(f"PRAGMA journal_mode = OFF; PRAGMA cache_size = -{CACHE_KIB}; {schema}")
    return database


class MarkTable:
    """The value of each mark, and the queue of the encoded chunks that have not been traced."""

    def __init__(self) -> None:
        self._database = open_temporary_database(
            "CREATE TABLE marks (digest BLOB, head BLOB, value, PRIMARY KEY (digest, head)) WITHOUT ROWID;"
            "CREATE TABLE queue (partition INTEGER, min_epoch INTEGER, key BLOB UNIQUE, chunk BLOB);"
            "CREATE INDEX queue_order ON queue (partition, min_epoch)"
        )

    def close(self) -> None:
        self._database.close()

    def clear_partition(self, index: int, prefixes: range) -> None:
        self._database.execute("DELETE FROM queue WHERE partition = ?", (index,))
        self._database.execute("DELETE FROM marks WHERE digest BETWEEN ? AND ?", _get_bounds(prefixes))

    def raise_marks(
        self, groups: Sequence[tuple[MarkValue, Sequence[Mark]]]
    ) -> list[tuple[MarkValue, list[Mark]]]:
        """Merge each value into its marks. Return the marks that rose, by the value to pass on."""
        digests = {mark[-DIGEST_SIZE:] for _, marks in groups for mark in marks}
        current = {head + digest: value for digest, head, value in self._select_rows(digests)}
        raised: dict[MarkValue, list[Mark]] = defaultdict(list)
        for value, marks in groups:
            changed: dict[MarkValue, list[Mark]] = defaultdict(list)
            if new_marks := list(itertools.filterfalse(current.__contains__, marks)):
                changed[value] += new_marks
                raised[value] += new_marks
            for mark in filter(current.__contains__, marks):
                if (previous := current[mark]) != value and (
                    merged := merge_values(previous, value)
                ) != previous:
                    changed[merged].append(mark)
                    raised[subtract_value(merged, previous)].append(mark)
            for merged, changed_marks in changed.items():
                current.update(dict.fromkeys(changed_marks, merged))
                self._insert_rows(merged, changed_marks)
        return list(raised.items())

    def find_marks(self, names: Collection[ObjectName], tags: Collection[bytes]) -> dict[Mark, float]:
        """Return the time of each mark with one of `tags` that ends with the digest of one of `names`."""
        rows = self._select_rows([name[-DIGEST_SIZE:] for name in names])
        return {head + digest: value for digest, head, value in rows if head[:1] in tags}

    def iterate_subjects(self, tag: bytes, prefixes: range, page_size: int) -> Iterator[list[bytes]]:
        """Yield the subjects of the marks with `tag` in each page of marks. A page may have none."""
        query = "SELECT digest, head FROM marks WHERE (digest, head) > (?, ?) AND digest <= ? LIMIT ?"
        first, last = _get_bounds(prefixes)
        rows = [(first, b"")]
        while rows := self._database.execute(query, (*rows[-1], last, page_size)).fetchall():
            yield [head[1:] + digest for digest, head in rows if head[:1] == tag]

    def enqueue_chunk(self, index: int, key: Key, chunk: bytes, min_epoch: int = 0) -> None:
        query = "INSERT OR IGNORE INTO queue VALUES (?, ?, ?, ?)"
        self._database.execute(query, (index, min_epoch, key, chunk))

    def take_chunks(self, index: int, epoch: int, max_size: int) -> list[tuple[Key, bytes]]:
        """Remove and return about `max_size` bytes of the chunks that a traversal of `epoch` must trace."""
        query = "SELECT key, chunk FROM queue WHERE partition = ? AND min_epoch <= ?"
        cursor, rows = self._database.execute(query, (index, epoch)), []
        while max_size > 0 and (row := cursor.fetchone()):
            rows.append(row)
            max_size -= len(row[1])
        cursor.close()
        self._database.executemany("DELETE FROM queue WHERE key = ?", [(key,) for key, _ in rows])
        return rows

    def iterate_later_chunks(self, index: int, epoch: int) -> Iterator[bytes]:
        """Yield the chunks that wait for a traversal after that of `epoch`."""
        query = "SELECT chunk FROM queue WHERE partition = ? AND min_epoch > ?"
        return itertools.chain.from_iterable(self._database.execute(query, (index, epoch)))

    def _select_rows(self, digests: Collection[Digest]) -> Iterator[Any]:
        query = "SELECT digest, head, value FROM marks WHERE digest IN ({})"
        return itertools.chain.from_iterable(
            self._database.execute(query.format(",".join("?" * len(parameters))), parameters)
            for parameters in _split_parameters(digests)
        )

    def _insert_rows(self, value: MarkValue, marks: Sequence[Mark]) -> None:
        """Many rows in each statement, because `executemany` releases the GIL for each row."""
        for parameters in _split_parameters(marks):
            self._database.execute(
                f"INSERT OR REPLACE INTO marks SELECT substr(column1, -{DIGEST_SIZE}), "
                f"substr(column1, 1, length(column1) - {DIGEST_SIZE}), ? "
                f"FROM (VALUES {','.join(['(?)'] * len(parameters))}) WHERE column1 NOT NULL",
                [value, *parameters],
            )


def _split_parameters(values: Collection[bytes]) -> Iterator[list[bytes | None]]:
    return map(_pad_parameters, split_by_length(list(values), MAX_PARAMETER_COUNT))


def _pad_parameters(values: Collection[bytes]) -> list[bytes | None]:
    """Padding to a multiple of 32, or a power of two below it, bounds the number of prepared statements."""
    count = len(values)
    padded_count = -(-count // 32) * 32 if count > 32 else 1 << (count - 1).bit_length()
    return [*values, *[None] * (padded_count - count)]


def _get_bounds(prefixes: range) -> tuple[bytes, bytes]:
    return prefixes.start.to_bytes(2), (prefixes.stop - 1).to_bytes(2).ljust(DIGEST_SIZE, b"\xff")
