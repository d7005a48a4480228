"""An Index in RocksDB, a log-structured merge tree."""

import shutil
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import rocksdict

from recell.storage.files import create_directory

CACHE_SIZE = 256 * 1024 * 1024


class RocksDbIndex:
    """RocksDB verifies its own block checksums, and compacts on native threads without the GIL."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._database = self._open_database()

    def get(self, keys: Sequence[bytes]) -> list[bytes | None]:
        return list(self._database.get(list(keys)))

    def scan(self, start: bytes, stop: bytes, limit: int) -> list[tuple[bytes, bytes]]:
        rows: list[tuple[bytes, bytes]] = []
        for row in self._database.items(from_key=start):
            if row[0] >= stop or len(rows) == limit:
                break
            rows.append(row)
        return rows

    def stage(self, rows: Sequence[tuple[bytes, bytes | None]]) -> None:
        batch = rocksdict.WriteBatch(raw_mode=True)
        for key, value in rows:
            batch.delete(key) if value is None else batch.put(key, value)
        self._database.write(batch)

    def commit(self) -> None:
        self._database.flush_wal(True)

    def clear(self) -> None:
        self.close()
        shutil.rmtree(self._directory)
        self._database = self._open_database()

    def close(self) -> None:
        self._database.close()

    def _open_database(self) -> Any:
        create_directory(self._directory)
        table_options = rocksdict.BlockBasedOptions()
        table_options.set_bloom_filter(10, False)
        table_options.set_block_cache(rocksdict.Cache(CACHE_SIZE))
        options = rocksdict.Options(raw_mode=True)
        options.set_compression_type(rocksdict.DBCompressionType.none())
        options.set_block_based_table_factory(table_options)
        return rocksdict.Rdict(str(self._directory), options, column_families={"default": options})
