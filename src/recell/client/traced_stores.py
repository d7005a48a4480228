"""As traced_arrays.py, for an array or group of Zarr 3 whose store is no local directory."""

import asyncio
from typing import Any, Self

from zarr.core.buffer import default_buffer_prototype
from zarr.core.sync import sync
from zarr.storage import WrapperStore

from recell.client.observed_reads import call_checked
from recell.client.recorded_files import RecordedFiles


class TracedStore(WrapperStore[Any]):
    def __init__(self, store: Any, files: RecordedFiles) -> None:
        super().__init__(store)
        self.files = files

    def _with_store(self, store: Any) -> Self:
        return type(self)(store, self.files)

    async def get(self, key: str, prototype: Any = None, byte_range: Any = None) -> Any:
        data = await asyncio.to_thread(call_checked, self.files, read_key, self._store, key, byte_range)
        return None if data is None else (prototype or default_buffer_prototype()).buffer.from_bytes(data)

    async def get_partial_values(self, prototype: Any, key_ranges: Any) -> Any:
        return [await self.get(key, prototype, byte_range) for key, byte_range in key_ranges]


def read_key(store: Any, key: str, byte_range: Any) -> bytes | None:
    buffer = sync(store.get(key, default_buffer_prototype(), byte_range))
    return None if buffer is None else bytes(buffer.to_bytes())
