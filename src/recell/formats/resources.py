"""The resources that a task declares (journal/task-resources.md), and the units in which users give them."""

import math
import numbers
import re
from collections.abc import Mapping
from typing import NamedTuple

GPU = "GPU"
# Every worker has an amount of 1 of each resource whose name starts with this.
LOCAL_CLUSTER_PREFIX = "LocalCluster:"
DURATION_FACTORS = {"s": 1, "m": 60, "h": 3600, "d": 86_400}
# Prefixes are binary, as in batch systems.
SIZE_FACTORS = {
    prefix + suffix: 1024**power for power, prefix in enumerate("kmgt", 1) for suffix in ("", "b", "ib")
}
_RESOURCE_NAME = re.compile(r"\w[\w.:/-]*")


class Resources(NamedTuple):
    """`memory` is in bytes and `walltime` in seconds. 0 means undeclared. `named` is sorted, and has GPU."""

    cpus: int = 0
    memory: int = 0
    walltime: float = 0.0
    named: tuple[tuple[str, float], ...] = ()

    def get_options(self) -> dict[str, object]:
        """Return the declared ones as keyword arguments of `parse_resources`."""
        named = dict(self.named)
        options = {"cpus": self.cpus, "memory": self.memory, "gpus": named.pop(GPU, 0)}
        options_items = (options | {"walltime": self.walltime, "resources": named}).items()
        return {name: value for name, value in options_items if value}

    def describe(self) -> str:
        texts: dict[str, object] = {"cpus": self.cpus, "memory": self.memory and format_memory(self.memory)}
        texts["walltime"] = self.walltime and f"{self.walltime:.0f}s"
        texts |= {"gpus" if name == GPU else name: f"{amount:g}" for name, amount in self.named}
        return ", ".join(f"{name}={text}" for name, text in texts.items() if text)


def parse_resources(
    cpus: object = None,
    memory: object = None,
    gpus: object = None,
    resources: object = None,
    walltime: object = None,
) -> Resources | None:
    """Return None if nothing is declared. Raises ValueError, which names the option."""
    if cpus is not None and not (_is_amount(cpus) and cpus and cpus == int(cpus)):  # type: ignore[call-overload]
        raise ValueError(f"cpus must be a positive integer, not {cpus!r}")
    named = parse_named_resources({} if resources is None else resources)
    if gpus is not None:
        if not _is_amount(gpus):
            raise ValueError(f"gpus must be a non-negative number, not {gpus!r}")
        named |= parse_named_resources({GPU: gpus})
    declared = Resources(
        int(cpus or 0),  # type: ignore[call-overload]
        math.ceil(_parse_option("memory", memory, SIZE_FACTORS, "bytes or a size such as '30G'")),
        _parse_option("walltime", walltime, DURATION_FACTORS, "seconds or a duration such as '2h'"),
        tuple(sorted(item for item in named.items() if item[1])),
    )
    return declared if any(declared) else None


def parse_named_resources(resources: object) -> dict[str, float]:
    if not isinstance(resources, Mapping) or not all(
        isinstance(name, str) and _RESOURCE_NAME.fullmatch(name) and _is_amount(amount)
        for name, amount in resources.items()
    ):
        raise ValueError(f"resources must map names to non-negative numbers, not {resources!r}")
    return {GPU if name.upper() == GPU else name: float(amount) for name, amount in resources.items()}


def merge_resources(first: Resources | None, second: Resources | None) -> Resources | None:
    """Return the maximum of each resource."""
    if first is None or second is None:
        return first or second
    named = dict(sorted(first.named + second.named))
    cpus, memory = max(first.cpus, second.cpus), max(first.memory, second.memory)
    return Resources(cpus, memory, max(first.walltime, second.walltime), tuple(named.items()))


def parse_quantity(text: str, factors: Mapping[str, int]) -> float | None:
    """Return None unless `text` is a number and one of the units in `factors`."""
    match = re.fullmatch(r"(\d{1,15}(?:\.\d+)?) *([a-z]+)", text.strip().lower())
    return float(match[1]) * factors[match[2]] if match and match[2] in factors else None


def format_memory(size: float) -> str:
    return f"{size / 2**20:.0f}M" if size < 2**30 else f"{size / 2**30:.4g}G"


def _parse_option(name: str, value: object, factors: Mapping[str, int], expected: str) -> float:
    amount = parse_quantity(value, factors) if isinstance(value, str) else value
    if value is not None and not (_is_amount(amount) and amount):
        raise ValueError(f"{name} must be a positive number of {expected}, not {value!r}")
    return float(amount or 0)  # type: ignore[arg-type]


def _is_amount(value: object) -> bool:
    return isinstance(value, numbers.Real) and not isinstance(value, bool) and 0 <= float(value) < 2**62
