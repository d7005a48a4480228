"""A worker's GPUs, and which of them each lease sees."""

import glob
import math
import os
from collections.abc import Hashable

from recell.execution.child.channel import DEVICES_VARIABLE
from recell.formats.errors import InvalidInputError


def list_devices(declared_count: float | None) -> list[str]:
    """Return the names of `declared_count` GPUs, or of all that this process can see."""
    if (text := os.environ.get(DEVICES_VARIABLE)) is None:
        count = len(glob.glob("/dev/nvidia[0-9]*")) if declared_count is None else math.ceil(declared_count)
        return list(map(str, range(count)))
    # SLURM sets NoDevFiles for a job without a GPU, and CUDA ignores a negative index.
    names = [name for name in text.split(",") if name and name != "NoDevFiles" and not name.startswith("-")]
    if declared_count is not None and declared_count > len(names):
        raise InvalidInputError(f"the worker has {declared_count:g} GPUs, but {DEVICES_VARIABLE} is {text!r}")
    return names if declared_count is None else names[: math.ceil(declared_count)]


class Devices:
    """Leases share a device only if they declare fractions of one, or a blocked parent has it."""

    def __init__(self, names: list[str]) -> None:
        self._names = names
        self._assignments: dict[Hashable, dict[str, float]] = {}

    def assign_devices(self, lease: Hashable, amount: float, running: set[Hashable]) -> str:
        """Return the value of DEVICES_VARIABLE for `lease`, which starts now."""

        def measure_load(name: str) -> tuple[float, float]:
            loads = {other: shares.get(name, 0.0) for other, shares in self._assignments.items()}
            return sum(loads[other] for other in running & loads.keys()), sum(loads.values())

        names = sorted(self._names, key=measure_load)[: math.ceil(amount)]
        self._assignments[lease] = dict.fromkeys(names, amount / len(names))
        return ",".join(sorted(names, key=self._names.index))

    def release_devices(self, lease: Hashable) -> None:
        self._assignments.pop(lease, None)
