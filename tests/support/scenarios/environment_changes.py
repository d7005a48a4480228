"""Installs test distributions, and selects the date of a run."""

import base64
import datetime
import hashlib
import shutil
import struct
import textwrap
import time

from tests.support.scenarios.workspace import write_file

SECONDS_PER_DAY = 86_400
# Python refuses a UTC offset of 24 hours or more, so the local times are six hours from this midnight.
_NEAREST_MIDNIGHT = round(time.time() / SECONDS_PER_DAY) * SECONDS_PER_DAY


def install_distribution(directory, name, version, source):
    """Install `version` of the one-module distribution `name` in `directory`, with a RECORD like pip's."""
    for path in directory.glob(f"{name}-*.dist-info"):
        shutil.rmtree(path)
    shutil.rmtree(directory / "__pycache__", ignore_errors=True)
    content = textwrap.dedent(source).encode()
    digest = base64.urlsafe_b64encode(hashlib.sha256(content).digest()).rstrip(b"=").decode()
    metadata_directory = directory / f"{name}-{version}.dist-info"
    write_file(directory / f"{name}.py", content)
    write_file(metadata_directory / "METADATA", f"Metadata-Version: 2.1\nName: {name}\nVersion: {version}\n")
    write_file(metadata_directory / "RECORD", f"{name}.py,sha256={digest},{len(content)}\n")


def select_date(*, is_next_day):
    """Return a step that sets the local date of a site's next processes, as tests/support/dates.py does.

    `TZ` keeps its value. It names a zone file in the ignored directory, and that file's UTC offset changes.
    """

    def write_zone_file(site):
        local_time = _NEAREST_MIDNIGHT + (1 if is_next_day else -1) * SECONDS_PER_DAY // 4
        header = struct.pack(">4s16x6l", b"TZif", 0, 0, 0, 0, 1, 4)
        zone_path = site.ignored_directory / "zone"
        zone_path.write_bytes(header + struct.pack(">l2B4s", int(local_time - time.time()), 0, 0, b"TST"))
        site.environment["TZ"] = f":{zone_path}"
        return datetime.datetime.fromtimestamp(local_time, datetime.UTC).date()

    return write_zone_file
