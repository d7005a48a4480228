"""Runs a project on one of two consecutive dates, without changing the system clock or patching Python."""

import datetime
import struct
import time

from tests.support.notebooks import Project

_SECONDS_PER_DAY = 86_400
# Python refuses a UTC offset of 24 hours or more, so the local times are six hours from this midnight.
_NEAREST_MIDNIGHT = round(time.time() / _SECONDS_PER_DAY) * _SECONDS_PER_DAY


def set_local_date(project: Project, *, is_next_day: bool) -> datetime.date:
    """Set the local date of the project's next processes, and return it.

    `TZ` is an input, so its value stays the same. It names a zone file in the ignored directory, and the UTC
    offset in that file changes. The copies and partners of `project` use the same file.
    """
    local_time = _NEAREST_MIDNIGHT + (1 if is_next_day else -1) * _SECONDS_PER_DAY // 4
    header = struct.pack(">4s16x6l", b"TZif", 0, 0, 0, 0, 1, 4)
    zone_path = project.log_directory / "zone"
    zone_path.write_bytes(header + struct.pack(">l2B4s", int(local_time - time.time()), 0, 0, b"TST"))
    project.environment["TZ"] = f":{zone_path}"
    return datetime.datetime.fromtimestamp(local_time, datetime.UTC).date()
