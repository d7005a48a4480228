"""Reducers for cftime dates, without the day of the week and of the year, which are cached on use."""

import collections
import functools
import itertools
import operator
import struct
from typing import Any

import cftime

from recell.fingerprint.encoder import Encoder
from recell.fingerprint.registry import Reduction, make_call, register_reducer

# Most variables of an analysis share a few long time axes, and dates are immutable.
_CACHED_AXIS_COUNT = 4
_MIN_CACHED_LENGTH = 256
# The members of an ensemble have a file for each year, with the same axes.
_CACHED_SHORT_AXIS_COUNT = 512
_MAX_SHORT_AXIS_LENGTH = 1500

_FIELDS = struct.Struct("<i5Bi")
_get_fields = operator.attrgetter("year", "month", "day", "hour", "minute", "second", "microsecond")
_get_calendar = operator.attrgetter("__class__", "calendar", "has_year_zero")
_reduced_axes: collections.deque[tuple[list[Any], Reduction]] = collections.deque(maxlen=_CACHED_AXIS_COUNT)


@register_reducer(cftime.datetime, subclasses=True)
def _reduce_date(date: Any, encoder: Encoder) -> Reduction:
    return make_call(restore_date, *_get_calendar(date), *_get_fields(date))


def restore_date(cls: type, calendar: str, has_year_zero: bool, *fields: int) -> Any:
    return cls(*fields, calendar=calendar, has_year_zero=has_year_zero)


def reduce_dates(items: list[Any]) -> Reduction | list[Any]:
    """Return a stand-in for the sequence `items` if they are dates of one calendar, and otherwise `items`."""
    for dates, reduction in list(_reduced_axes):
        if len(dates) == len(items) and all(map(operator.is_, dates, items)):
            return reduction
    if len(set(map(type, items))) > 1 or not isinstance(items[0], cftime.datetime):
        return items
    calendar, *other_calendars = set(map(_get_calendar, items))
    if other_calendars:
        return items
    packed_fields = b"".join(itertools.starmap(_FIELDS.pack, map(_get_fields, items)))
    reduction = make_call(restore_dates, calendar, packed_fields)
    if len(items) >= _MIN_CACHED_LENGTH:
        _reduced_axes.append((items, reduction))
    return reduction


def restore_dates(calendar: tuple[type, str, bool], packed_fields: bytes) -> tuple[Any, ...]:
    is_short = len(packed_fields) <= _MAX_SHORT_AXIS_LENGTH * _FIELDS.size
    return (_decode_short_axis if is_short else _decode_long_axis)(calendar, packed_fields)


def _decode_axis(calendar: tuple[type, str, bool], packed_fields: bytes) -> tuple[Any, ...]:
    return tuple(restore_date(*calendar, *fields) for fields in _FIELDS.iter_unpack(packed_fields))


_decode_short_axis = functools.lru_cache(_CACHED_SHORT_AXIS_COUNT)(_decode_axis)
_decode_long_axis = functools.lru_cache(_CACHED_AXIS_COUNT)(_decode_axis)
