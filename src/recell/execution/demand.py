"""How much of a worker a task occupies. Queues, workers and the job scaler share this arithmetic."""

from collections.abc import Iterable

from recell.execution.protocol import Amounts, WorkerInfo
from recell.formats.resources import LOCAL_CLUSTER_PREFIX, Resources

# Keys of Amounts. No named resource has such a name.
SLOTS = "#slots"
MEMORY = "#memory"
# The bytes that a task reserves unless it declares its memory. It may use whatever is free.
MAX_DEFAULT_MEMORY = 128 << 20
# Fractional amounts do not add up exactly.
_TOLERANCE = 1e-6


def compute_totals(info: WorkerInfo) -> Amounts:
    return {SLOTS: info.slot_count, MEMORY: info.memory, **info.resources}


def compute_default_demand(info: WorkerInfo) -> Amounts:
    return {SLOTS: 1, MEMORY: min(info.memory // max(info.slot_count, 1), MAX_DEFAULT_MEMORY)}


def compute_demand(resources: Resources | None, info: WorkerInfo) -> Amounts | None:
    """Return None for the default demand, which is one slot."""
    if resources is None or not (resources.cpus > info.cpus_per_slot or resources.memory or resources.named):
        return None
    return {
        SLOTS: max(-(-resources.cpus // info.cpus_per_slot), 1),
        MEMORY: resources.memory or compute_default_demand(info)[MEMORY],
        **dict(resources.named),
    }


def count_fitting(demand: Amounts, free: Amounts) -> int:
    """Return how many tasks with `demand` fit into `free` together."""
    counts = (_get_amount(free, name) / size for name, size in demand.items() if size)
    return max(int(min(counts) + _TOLERANCE), 0)


def count_concurrent_tasks(resources: Resources | None, info: WorkerInfo, remaining_time: float) -> int:
    """Return how many tasks with `resources` an idle worker can run at once."""
    if resources and resources.walltime > remaining_time:
        return 0
    demand = compute_demand(resources, info)
    return count_fitting(demand, compute_totals(info)) if demand else info.slot_count


def subtract_demands(amounts: Amounts, demands: Iterable[Amounts]) -> Amounts:
    remainder = dict(amounts)
    for demand in demands:
        for name, size in demand.items():
            remainder[name] = _get_amount(remainder, name) - size
    return remainder


def _get_amount(amounts: Amounts, name: str) -> float:
    return amounts.get(name, float(name.startswith(LOCAL_CLUSTER_PREFIX)))
