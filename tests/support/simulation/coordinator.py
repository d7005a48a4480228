"""An in-memory coordinator on the simulated network."""

import asyncio

from recell.cluster.coordinator import Coordinator, Record, Snapshot
from recell.formats.errors import ClusterUnavailableError
from tests.support.simulation.loop import schedule_event
from tests.support.simulation.network import RETRANSMISSION_INTERVAL, Network

COORDINATOR_HOST = "coordinator"
COORDINATOR_TIMEOUT = 2.0


class CoordinatorState:
    def __init__(self) -> None:
        self.revision = 1
        self.records: dict[str, Record] = {}

    def apply_transaction(self, conditions, writes, read_prefixes) -> Snapshot | None:
        current = Snapshot(self.revision, self.records)
        if any(current.get_revision(key) != revision for key, revision in conditions.items()):
            return None
        self.revision += bool(writes)
        for key, value in writes.items():
            self.records.pop(key, None)
            if value is not None:
                self.records[key] = Record(value, self.revision)
        keys = sorted(key for key in self.records if key.startswith(tuple(read_prefixes)))
        return Snapshot(self.revision, {key: self.records[key] for key in keys})


class SimulatedCoordinator(Coordinator):
    """One host's client. A transaction that times out on a blocked link is applied when the link heals."""

    def __init__(self, state: CoordinatorState, network: Network, host: str) -> None:
        self._state = state
        self._network = network
        self._host = host

    def close(self) -> None:
        pass

    async def _execute_transaction(self, conditions, writes, read_prefixes) -> Snapshot | None:
        response = asyncio.get_running_loop().create_future()

        def apply_transaction() -> None:
            snapshot = self._state.apply_transaction(conditions, writes, read_prefixes)
            self._send_message((COORDINATOR_HOST, self._host), lambda: response.set_result(snapshot))

        self._send_message((self._host, COORDINATOR_HOST), apply_transaction)
        await asyncio.wait([response], timeout=COORDINATOR_TIMEOUT)
        if not response.done():
            raise ClusterUnavailableError("the coordinator does not answer")
        return response.result()

    def _send_message(self, link: tuple[str, str], deliver_message) -> None:
        def transmit_message() -> None:
            if link in self._network.blocked_links:
                schedule_event(RETRANSMISSION_INTERVAL, transmit_message)
            else:
                deliver_message()

        schedule_event(self._network.draw_latency(), transmit_message)
