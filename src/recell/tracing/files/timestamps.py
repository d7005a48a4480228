"""Deciding when a file's change time can be trusted to reveal the next write.

File times advance in ticks: a few milliseconds on a local disk, a whole second on Lustre and MooseFS. A
second write within the same tick leaves the signature as it was. A file is *settled* once its tick is over,
and only content that is read after that may be remembered under the signature. This is git's rule for
racily clean files.

git compares the change time with the local clock. On a shared file system the time comes from another
machine, and if that clock is behind, a file that was written a moment ago looks old. So the local clock
proves nothing there. Two kinds of evidence hold for any skew:

- A signature that this process saw a whole tick ago is settled.
- A change time that this process saw is a lower bound of the file system's clock, and the bound advances with
  the monotonic clock. A file whose tick ended before that bound is settled. A directory is at least as new as
  the last file created in it, so old data rarely waits.

The second assumes one clock for the whole file system. Where each writer may use its own, the file must also
be older than the skew that a batch system tolerates.
"""

import contextlib
import os
import time

from recell.formats.untraced_files import stat_untraced
from recell.tracing.files.mounts import Mount, find_device_mount

SECOND_NS = 1_000_000_000
# The kernel's coarse clock lags by at most 10 ms.
KERNEL_TICK_NS = 11_000_000
MAX_FINE_TICK_NS = 2 * KERNEL_TICK_NS
# Munge and Kerberos refuse a machine whose clock is further off.
MAX_WRITER_SKEW_NS = 300 * SECOND_NS
# With fine timestamps, each read of a file within this margin waits for one kernel tick.
MAX_FINE_WRITER_SKEW_NS = 3 * SECOND_NS
MAX_REMEMBERED_COUNT = 100_000
# In bytes per second. It decides between waiting for a file to settle and hashing it twice.
READ_RATE = 300e6

_clock_offsets: dict[tuple[int, Mount], int] = {}
_first_seen_times: dict[tuple[int, int, int], int] = {}
_examined_directories: set[str] = set()


def get_resolution_ns(status: os.stat_result) -> int:
    """Return the coarsest timestamp resolution that could have produced the change time of `status`."""
    change_time, resolution = status.st_ctime_ns, 1
    if change_time % SECOND_NS == 0:
        mount = find_device_mount(status.st_dev)
        may_be_fat = change_time % (2 * SECOND_NS) == 0 and not (mount.is_moosefs or mount.is_coherent)
        return 2 * SECOND_NS if may_be_fat else SECOND_NS
    while change_time % (10 * resolution) == 0:
        resolution *= 10
    return resolution


def get_settling_delay(path: str, status: os.stat_result, seen_time_ns: int | None = None) -> float:
    """Return the seconds after which any write changes `status`, which is 0 if the file is settled.

    `seen_time_ns` is a time on the monotonic clock at which the caller had already seen this status.
    """
    change_time, mount = status.st_ctime_ns, find_device_mount(status.st_dev)
    tick = get_resolution_ns(status) + KERNEL_TICK_NS
    age = time.time_ns() - change_time
    if mount.is_local and age >= 0:
        return max(tick - age, 0) / SECOND_NS
    max_skew = MAX_WRITER_SKEW_NS if tick > MAX_FINE_TICK_NS else MAX_FINE_WRITER_SKEW_NS
    has_one_clock = mount.is_moosefs or mount.caches_names
    if (has_one_clock or age > max_skew) and _has_clock_passed(path, status, mount, change_time + tick):
        return 0.0
    if len(_first_seen_times) > MAX_REMEMBERED_COUNT:
        _first_seen_times.clear()
    now = time.monotonic_ns()
    first_seen_time = _first_seen_times.setdefault((status.st_dev, status.st_ino, change_time), now)
    return max(min(first_seen_time, seen_time_ns or now) + tick - now, 0) / SECOND_NS


def is_settled(path: str, status: os.stat_result) -> bool:
    """Return whether any write to `path` from now on changes `status`."""
    return not get_settling_delay(path, status)


def wait_until_settled(
    path: str, status: os.stat_result, max_delay: float, seen_time_ns: int | None = None
) -> bool:
    """Return False at once if that takes over `max_delay` seconds. A shared file is worth a kernel tick."""
    if delay := get_settling_delay(path, status, seen_time_ns):
        is_local = find_device_mount(status.st_dev).is_local
        if delay > (max_delay if is_local else max(max_delay, MAX_FINE_TICK_NS / SECOND_NS)):
            return False
        time.sleep(delay)
    return True


def _has_clock_passed(path: str, status: os.stat_result, mount: Mount, time_ns: int) -> bool:
    """Return whether the change times seen so far, or those of the parents of `path`, prove it."""
    key = (status.st_dev, mount)

    def advance_clock(change_time: int) -> bool:
        now = time.monotonic_ns()
        offset = _clock_offsets[key] = max(change_time - now, _clock_offsets.get(key, -now))
        return now + offset > time_ns

    if advance_clock(status.st_ctime_ns):
        return True
    if len(_examined_directories) > MAX_REMEMBERED_COUNT:
        _examined_directories.clear()
    with contextlib.suppress(OSError):
        while (path := path.rpartition("/")[0]) and path not in _examined_directories:
            parent = stat_untraced(path)
            has_passed = parent.st_dev == status.st_dev and advance_clock(parent.st_ctime_ns)
            if has_passed:
                return True
            _examined_directories.add(path)
    return advance_clock(status.st_ctime_ns)  # Another thread may have examined the parents.
