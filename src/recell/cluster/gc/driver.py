"""Directs one traversal across the store nodes, with a cluster-wide barrier after each phase."""

import asyncio
from collections import Counter
from collections.abc import Iterable
from typing import Self

from recell.cluster.concurrency import run_concurrently
from recell.cluster.gc import messages
from recell.cluster.gc.marks import Mark
from recell.cluster.gc.messages import Phase, Problem, TraversalPlan
from recell.cluster.gc.traversal import send_marks
from recell.cluster.placement import Placement
from recell.cluster.store_client import StoreClient
from recell.rpc.method import Method, Request, Response

END_TIMEOUT = 1.0


class TraversalDriver:
    """An async context manager. Any failure aborts the traversal: nothing is retried on another node."""

    def __init__(self, client: StoreClient, placement: Placement, plan: TraversalPlan) -> None:
        self.counts: Counter[str] = Counter()
        self.problems: list[Problem] = []
        self._client = client
        self._placement = placement
        self._plan = plan
        self._addresses = [member.address for member in placement.members.values() if member.is_up]
        self._step_number = 0

    async def __aenter__(self) -> Self:
        await self._call_nodes(messages.BEGIN_TRAVERSAL, self._plan)
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        calls = [
            self._client.connections.call(
                address, messages.END_TRAVERSAL, self._plan.traversal_id, END_TIMEOUT
            )
            for address in self._addresses
        ]
        await asyncio.gather(*calls, return_exceptions=True)

    async def run_phase(self, phase: Phase) -> None:
        """Return when every node has finished `phase`."""
        self._step_number += 1
        request = messages.PhaseRequest(self._plan.traversal_id, self._step_number, phase)
        # Nodes that have finished are polled too, which keeps their traversals from expiring.
        while None in (results := await self._call_nodes(messages.RUN_PHASE, request)):
            pass
        for result in filter(None, results):
            self.counts.update(result.counts)
            self.problems += result.problems

    async def trace_marks(self, roots: Iterable[Mark] = ()) -> None:
        """Mark everything that `roots` and the existing marks reach."""
        await send_marks(self._client, self._placement, self._plan.traversal_id, roots)
        traced_count = -1
        while traced_count < self.counts["traced_marks"]:
            traced_count = self.counts["traced_marks"]
            await self.run_phase(Phase.TRACE)

    async def _call_nodes(self, method: Method[Request, Response], request: Request) -> list[Response]:
        return await run_concurrently(
            self._client.connections.call(address, method, request) for address in self._addresses
        )
