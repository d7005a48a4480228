"""Reducer for cftime dates, without the day of the week and of the year, which are cached on use."""

from typing import Any

import cftime

from recell.fingerprint.encoder import Encoder
from recell.fingerprint.registry import Reduction, make_call, register_reducer


@register_reducer(cftime.datetime, subclasses=True)
def _reduce_date(date: Any, encoder: Encoder) -> Reduction:
    fields = (date.year, date.month, date.day, date.hour, date.minute, date.second, date.microsecond)
    return make_call(restore_date, type(date), date.calendar, date.has_year_zero, *fields)


def restore_date(cls: type, calendar: str, has_year_zero: bool, *fields: int) -> Any:
    return cls(*fields, calendar=calendar, has_year_zero=has_year_zero)
