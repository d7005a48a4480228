"""A worker's part."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

from recell.cluster.blocking_store import EventLoopStore
from recell.execution.files.messages import PING_FILE_SERVER, SELECT_PRESENT_PATHS, SERVE_FILE_REQUEST
from recell.execution.files.presence import is_present
from recell.rpc.connection import Connection
from recell.rpc.handlers import HandlerTable
from recell.tracing.files.record_serving import FileServer

# A check must not wait behind the ranges of a large file, of which a sender has fewer than this in flight.
MAX_THREAD_COUNT = 96


def register_file_server(handlers: HandlerTable, store: EventLoopStore, slot_count: int) -> None:
    server = FileServer(lambda *arguments: store.run(store.contents.get_range(*arguments)), slot_count)
    executor = ThreadPoolExecutor(MAX_THREAD_COUNT, "file-server")

    async def serve(body: bytes, peer: Connection) -> bytes | None:
        return await asyncio.wrap_future(executor.submit(server.serve_request, body))

    async def select_present_paths(paths: list[str], peer: Connection) -> list[str]:
        return await asyncio.wrap_future(executor.submit(lambda: list(filter(is_present, paths))))

    handlers.register(SELECT_PRESENT_PATHS, select_present_paths)
    handlers.register(SERVE_FILE_REQUEST, serve)
    handlers.register(PING_FILE_SERVER, lambda *_: None)
