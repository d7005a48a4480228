"""Runs the exchanges of clients on a store node, and forwards their small requests."""

import msgspec

from recell.cluster.exchanges import RUN_EXCHANGE, Exchange, Outcome, limit_duration, run_exchange
from recell.cluster.forwarding import FORWARD_REQUEST, FORWARDED_METHODS
from recell.cluster.store_client import StoreClient
from recell.formats.errors import ClusterUnavailableError, InvalidInputError
from recell.rpc.connection import Connection
from recell.rpc.handlers import HandlerTable


class ExchangeService:
    """An exchange ends with its connection or its timeout, because its client then repeats it."""

    def __init__(self, client: StoreClient) -> None:
        self._client = client

    def register(self, server: HandlerTable) -> None:
        server.register(RUN_EXCHANGE, self._run_exchange, is_forwarded=True)
        server.register(FORWARD_REQUEST, self._forward_request, is_forwarded=True)

    async def _run_exchange(self, request: tuple[int, Exchange], peer: Connection) -> Outcome:
        gc_epoch, exchange = request
        async with limit_duration():
            return await run_exchange(self._client, exchange, gc_epoch, peer.raise_if_closed)

    async def _forward_request(self, request: tuple[str, str, msgspec.Raw], peer: Connection) -> msgspec.Raw:
        address, method_name, body = request
        if method_name not in FORWARDED_METHODS:
            raise InvalidInputError(f"A store node does not forward the method {method_name!r}")
        if address not in self._client.routes.addresses.values():
            raise ClusterUnavailableError(f"{address} is not the address of a store node that is up")
        async with limit_duration():
            response: msgspec.Raw = await self._client.connections.call(
                address, FORWARDED_METHODS[method_name], body
            )
            return response
