"""Decides from its arguments what a run of the program `date` takes from the clock."""

import enum
import os
import re

from recell.tracing.dates.timestamps import TIME_FIELD

_DATE_OPTION = re.compile(r"(?:-[uR]*d|--date=?)(.*)", re.DOTALL)
_ABSOLUTE_DATE = re.compile(r"\s*@|.*\b\d{4,}(?!\s*(sec|min|hour|day))", re.DOTALL)
_SMALL_UNIT = re.compile(r"hour|min|sec", re.IGNORECASE)


class Resolution(enum.Enum):
    NONE = enum.auto()  # no reading, or a timestamp
    DATE = enum.auto()
    TIME_OF_DAY = enum.auto()


def get_resolution(command: list[str]) -> Resolution:
    """`command` is the path of a program, followed by its arguments from the program's name on."""
    arguments = command[2:]
    if os.path.basename(command[0]) != "date" or any(item.startswith(("-r", "--ref")) for item in arguments):
        return Resolution.NONE
    for index, argument in enumerate(arguments):
        if match := _DATE_OPTION.fullmatch(argument):
            text = match[1] or "".join(arguments[index + 1 : index + 2])
            if _ABSOLUTE_DATE.match(text):
                return Resolution.NONE
            return Resolution.TIME_OF_DAY if _SMALL_UNIT.search(text) else Resolution.DATE
    formats = [item for item in arguments if item.startswith("+") or item in ("-I", "--iso-8601")]
    return Resolution.NONE if all(map(TIME_FIELD.search, formats)) else Resolution.DATE


def is_utc(command: list[str]) -> bool:
    return any(item.startswith(("-u", "--u")) for item in command[2:])
