"""Option types for durations and sizes."""

from collections.abc import Callable, Mapping

import click

from recell.formats.resources import DURATION_FACTORS, SIZE_FACTORS, parse_named_resources, parse_quantity


class _Quantity(click.ParamType):  # type: ignore[type-arg]  # Older click releases are not generic.
    def __init__(
        self, name: str, factors: Mapping[str, int], example: str, result_type: Callable[[float], float]
    ) -> None:
        self.name = name
        self._factors = factors
        self._example = example
        self._result_type = result_type

    def convert(self, value: object, param: click.Parameter | None, ctx: click.Context | None) -> float:
        if (amount := parse_quantity(str(value), self._factors)) is None:
            self.fail(f"{value!r} is not a {self.name} such as {self._example}", param, ctx)
        return self._result_type(amount)


class _Retention(_Quantity):
    def convert(self, value: object, param: click.Parameter | None, ctx: click.Context | None) -> float:
        if str(value).rstrip().endswith("M"):
            self.fail(
                f"{value!r} is ambiguous; write m for minutes, or give months in days, as 180d", param, ctx
            )
        return super().convert(value, param, ctx)


class _NamedResource(click.ParamType):  # type: ignore[type-arg]
    name = "name=amount"

    def convert(
        self, value: object, param: click.Parameter | None, ctx: click.Context | None
    ) -> tuple[str, float]:
        name, _, amount = str(value).partition("=")
        try:
            return parse_named_resources({name: float(amount)}).popitem()
        except ValueError:
            self.fail(f"{value!r} is not a resource such as license=2", param, ctx)


RESOURCE = _NamedResource()


DURATION = _Quantity("duration", DURATION_FACTORS, "30s, 5m, 12h or 14d", float)
"""Converts to seconds."""

RETENTION = _Retention("duration", DURATION_FACTORS, "30s, 5m, 12h or 14d", float)
"""As DURATION, for a value whose misreading deletes data."""

SIZE = _Quantity("size", SIZE_FACTORS, "512M or 64G", int)
"""Converts to bytes. Prefixes are binary, as in batch systems."""
