"""The durable register keeps its last complete value."""

import asyncio
import contextlib

from recell.storage.node_storage import NodeStorage
from tests.storage.test_node_storage import run_with_storage


def read_register(directory):
    with contextlib.closing(NodeStorage(directory)) as storage:
        return storage.durable_register.durable_value


def test_torn_write_leaves_the_previous_value(tmp_path):
    async def write_values(storage):
        await asyncio.gather(
            *(storage.durable_register.write(b"long value %d" % number) for number in range(100))
        )
        for value in (b"previous", b"last"):
            await storage.durable_register.write(value)

    assert read_register(tmp_path) == b""
    run_with_storage(tmp_path, write_values)
    assert read_register(tmp_path) == b"last"
    (path,) = [path for path in tmp_path.glob("register.*") if b"last" in path.read_bytes()]
    path.write_bytes(path.read_bytes().replace(b"last", b"la\0\0"))
    assert read_register(tmp_path) == b"previous"
