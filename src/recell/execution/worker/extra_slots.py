"""Offers extra slots while a worker has memory to spare, and evicts their leases when it has not."""

from collections.abc import Collection

from recell.cluster.deployment.machine import measure_free_memory_fraction
from recell.execution.protocol import ExtraSlotOffer
from recell.execution.worker.lease_run import LeaseRun
from recell.execution.worker.process_tree import exceeds_memory
from recell.execution.worker.slots import Slots

MEMORY_CHECK_INTERVAL = 0.05
# The fractions of the machine's memory and of the worker's limit that must be free.
MIN_FREE_FRACTION_TO_START = 0.25
MIN_FREE_FRACTION_TO_CONTINUE = 0.1


class ExtraSlots:
    """`runs` is a live view of the worker's leases. `memory_limit` is in bytes for all of them together."""

    def __init__(self, runs: Collection[LeaseRun], slots: Slots, memory_limit: int | None) -> None:
        self._runs = runs
        self._slots = slots
        self._memory_limit = memory_limit

    def create_offer(self) -> ExtraSlotOffer | None:
        """A worker with a stalled task looks busy too, but would stall the short work as well."""
        offer = self._slots.create_extra_offer()
        if offer is None or any(run.stall for run in self._runs):
            return None
        return offer if self._has_free_memory(MIN_FREE_FRACTION_TO_START) else None

    def check_memory(self) -> None:
        """Call this every MEMORY_CHECK_INTERVAL while the worker has extra leases."""
        if not self._has_free_memory(MIN_FREE_FRACTION_TO_CONTINUE):
            for run in self._runs:
                run.evict_if_extra()

    def _has_free_memory(self, fraction: float) -> bool:
        if self._memory_limit:
            process_ids = list(filter(None, (run.get_process_id() for run in self._runs)))
            if exceeds_memory(process_ids, round(self._memory_limit * (1 - fraction))):
                return False
        return measure_free_memory_fraction() >= fraction
