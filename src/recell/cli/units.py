"""Option types for durations and sizes."""

import re
from collections.abc import Callable, Mapping

import click


class _Quantity(click.ParamType):  # type: ignore[type-arg]  # Older click releases are not generic.
    def __init__(
        self, name: str, factors: Mapping[str, int], example: str, result_type: Callable[[float], float]
    ) -> None:
        self.name = name
        self._factors = factors
        self._example = example
        self._result_type = result_type

    def convert(self, value: object, param: click.Parameter | None, ctx: click.Context | None) -> float:
        match = re.fullmatch(r"(\d{1,15}(?:\.\d+)?) *([a-z]+)", str(value).strip().lower())
        if match is None or match[2] not in self._factors:
            self.fail(f"{value!r} is not a {self.name} such as {self._example}", param, ctx)
        return self._result_type(float(match[1]) * self._factors[match[2]])


DURATION = _Quantity("duration", {"s": 1, "m": 60, "h": 3600, "d": 86_400}, "30s, 5m, 12h or 14d", float)
"""Converts to seconds."""

SIZE = _Quantity(
    "size",
    {prefix + suffix: 1024**power for power, prefix in enumerate("kmgt", 1) for suffix in ("", "b", "ib")},
    "512M or 64G",
    int,
)
"""Converts to bytes. Prefixes are binary, as in batch systems."""
