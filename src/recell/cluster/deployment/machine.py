"""The resources and file systems of this machine."""

import math
import os
import re
from collections.abc import Iterator
from pathlib import Path

import psutil

_MAX_DEFAULT_SLOTS = 8
_MEMORY_PER_SLOT = 2 << 30
_MAX_DEFAULT_STORES = 8
# One for the event loop, and one for the disk threads and the kernel's network code.
_CPUS_PER_STORE = 2
# Its budgets, logs and index take about a quarter of this, and the rest is left to the page cache.
_MEMORY_PER_STORE = 4 << 30
_NETWORK_FILE_SYSTEMS = re.compile(
    r"nfs4?|cifs|smb3|smbfs|lustre|gpfs|beegfs|panfs|ceph|afs|wekafs|9p"
    r"|fuse\.(sshfs|glusterfs|ceph.*|s3fs|rclone)"
)


def choose_slot_count() -> int:
    """Return a task concurrency that leaves a shared login node usable."""
    memory_slots = get_usable_memory() // _MEMORY_PER_SLOT
    return max(1, min(count_usable_cpus(), memory_slots, _MAX_DEFAULT_SLOTS))


def choose_store_count(cpu_count: int, memory_bytes: int, slot_count: int) -> int:
    """Return how many store processes a machine can use beside a worker with `slot_count` slots."""
    cpu_limit = (cpu_count - slot_count) // _CPUS_PER_STORE
    memory_limit = (memory_bytes - slot_count * _MEMORY_PER_SLOT) // _MEMORY_PER_STORE
    return max(1, min(cpu_limit, memory_limit, _MAX_DEFAULT_STORES))


def count_usable_cpus(root: Path = Path("/")) -> int:
    """Return the number of CPUs that this process's affinity mask and cgroup quotas allow."""
    cpu_count = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
    for group in _walk_cgroups(root, "cpu"):
        limit = _read_numbers(group / "cpu.max") or _read_numbers(
            group / "cpu.cfs_quota_us", group / "cpu.cfs_period_us"
        )
        if len(limit) == 2:
            cpu_count = min(cpu_count, math.ceil(limit[0] / limit[1]))
    return cpu_count


def get_usable_memory(root: Path = Path("/")) -> int:
    """Return the bytes of physical memory, or the lowest cgroup limit if that is smaller."""
    limits = [os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")]
    for group in _walk_cgroups(root, "memory"):
        limits += _read_numbers(group / "memory.max", group / "memory.limit_in_bytes")
    return min(limits)


def measure_free_memory_fraction(root: Path = Path("/")) -> float:
    """Return the lowest available fraction of physical memory and of each cgroup limit.

    File pages count as available, because the kernel reclaims them before it kills a process.
    """
    memory = psutil.virtual_memory()
    fractions = [memory.available / memory.total]
    for group in _walk_cgroups(root, "memory"):
        limits = _read_numbers(group / "memory.max", group / "memory.limit_in_bytes")
        if limits and 0 < limits[0] < memory.total:
            used_size = sum(_read_numbers(group / "memory.current", group / "memory.usage_in_bytes"))
            statistics = dict(map(str.split, _read_text(group / "memory.stat").splitlines()))
            for name in ("active_file", "inactive_file"):
                used_size -= int(statistics.get(f"total_{name}", statistics.get(name, 0)))
            fractions.append(1 - used_size / limits[0])
    return float(min(fractions))


def find_network_file_system(path: Path, mounts_file: Path = Path("/proc/self/mounts")) -> str | None:
    """Return the type of the network file system that holds or would hold `path`, or None if it is local."""
    types = {}
    for line in _read_text(mounts_file).splitlines():
        _, mount_point, type_name = line.split(" ")[:3]
        types[re.sub(r"\\([0-7]{3})", lambda match: chr(int(match[1], 8)), mount_point)] = type_name
    path = path.resolve()
    type_name = next((types[str(parent)] for parent in (path, *path.parents) if str(parent) in types), "")
    return type_name if _NETWORK_FILE_SYSTEMS.fullmatch(type_name) else None


def _walk_cgroups(root: Path, controller: str) -> Iterator[Path]:
    """Yield the directories of this process's cgroup and its ancestors, for cgroup v1 and v2."""
    for line in _read_text(root / "proc/self/cgroup").splitlines():
        _, controllers, group_name = line.split(":", 2)
        if not controllers or controller in controllers.split(","):
            group = Path(group_name.lstrip("/"))
            yield from (
                root / "sys/fs/cgroup" / controllers / ancestor for ancestor in (group, *group.parents)
            )


def _read_numbers(*paths: Path) -> list[int]:
    return [int(word) for path in paths for word in _read_text(path).split() if word.isdecimal()]


def _read_text(path: Path) -> str:
    try:
        return path.read_text(errors="surrogateescape")
    except OSError:
        return ""
