"""Blocking calls to store nodes, for administrative commands."""

import asyncio
import contextlib

from recell.cluster.config import ClusterConfig
from recell.rpc.method import Method, Request, Response
from recell.rpc.pool import ConnectionPool

_TIMEOUT = 10.0


def call_all_stores(config: ClusterConfig, method: Method[Request, Response], request: Request) -> Response:
    """Call an idempotent `method` on every store node and return one response. Fails only if all fail."""

    async def gather_results() -> list[Response | BaseException]:
        with contextlib.closing(ConnectionPool(config.credential)) as pool:
            calls = [pool.call(address, method, request, _TIMEOUT) for address in config.store_addresses]
            return await asyncio.gather(*calls, return_exceptions=True)

    errors = []
    for result in asyncio.run(gather_results()):
        if not isinstance(result, BaseException):
            return result
        errors.append(result)
    raise errors[0]
