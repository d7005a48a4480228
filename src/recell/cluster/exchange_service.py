"""Runs the exchanges of clients on a store node."""

from recell.cluster.exchanges import RUN_EXCHANGE, Exchange, Outcome, limit_duration, run_exchange
from recell.cluster.store_client import StoreClient
from recell.rpc.connection import Connection
from recell.rpc.handlers import HandlerTable


class ExchangeService:
    """An exchange ends with its connection or its timeout, because its client then repeats it."""

    def __init__(self, client: StoreClient) -> None:
        self._client = client

    def register(self, server: HandlerTable) -> None:
        server.register(RUN_EXCHANGE, self._run_exchange, is_forwarded=True)

    async def _run_exchange(self, request: tuple[int, Exchange], peer: Connection) -> Outcome:
        gc_epoch, exchange = request
        async with limit_duration():
            return await run_exchange(self._client, exchange, gc_epoch, peer.raise_if_closed)
