"""Observations of the date.

The subject is the time zone: LOCAL_ZONE, or a UTC offset in seconds. If the code of a cell read the
clock, the names of that call and of its Form follow, and the whole notebook decides whether the date is an
input (notebook_code.py). The state is the date. The signature is the time of day, if it was read.
"""

import time

from recell.formats.trace import Observation, ObservationKind
from recell.tracing.dates.flow import Form
from recell.tracing.dates.notebook_code import notebook_code

LOCAL_ZONE = "local"
UTC_ZONE = "0"
# The last word in the subject of a task's reading. A worker has no notebook to find `uses_time_of_day` in.
TASK_MARKER = "task"

_OTHER_TIME = b"another time of day"
_DATE_LENGTH = len("YYYY-MM-DD")


def format_time(zone: str, seconds: float) -> str:
    """Return the date and the time of day in `zone` at the Unix time `seconds`."""
    fields = time.localtime(seconds) if zone == LOCAL_ZONE else time.gmtime(seconds + int(zone))
    return time.strftime("%Y-%m-%d %H:%M", fields)


def truncate_to_date(formatted_time: str) -> str:
    return formatted_time[:_DATE_LENGTH]


def observe_date(subject: str, formatted_time: str) -> Observation:
    """`formatted_time` is a result of `format_time`, or only its date."""
    date, _, time_of_day = formatted_time.encode().partition(b" ")
    return Observation(ObservationKind.DATE, subject, date, time_of_day)


def is_date_input(observation: Observation) -> bool:
    """Return False if the present notebook uses the reading of `observation` only as a stamp."""
    match observation.subject.split():
        case [_, call_name, form_name, *_]:
            return not notebook_code.is_stamp(call_name, Form[form_name])
    return True


def uses_time_of_day(subject: str) -> bool:
    """Return whether the present notebook computes with the time of day of a cell's reading `subject`."""
    match subject.split():
        case [_, call_name, form_name]:
            return notebook_code.uses_time_of_day(call_name, Form[form_name])
    return False


def is_current_date(observation: Observation) -> bool:
    return observation.state == _read_date(observation)


def get_date_state(observation: Observation) -> bytes:
    """Return the present state of `observation`. That of a stamp never changes."""
    if uses_time_of_day(observation.subject):  # It was saved before a later cell did.
        return _OTHER_TIME
    date = _read_date(observation)
    return date if date == observation.state or is_date_input(observation) else observation.state


def _read_date(observation: Observation) -> bytes:
    return truncate_to_date(format_time(observation.subject.partition(" ")[0], time.time())).encode()
