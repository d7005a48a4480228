"""Helpers for the scripts about quotas, retention and the store's disks."""

import subprocess

from tests.support.scenarios.script import require_condition, wait_until

_CLOCK_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
static volatile long long *offset;
static int (*real_clock_gettime)(clockid_t, struct timespec *);
int clock_gettime(clockid_t clock, struct timespec *value) {
    if (!real_clock_gettime) {
        int descriptor = open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY | O_CLOEXEC);
        offset = mmap(0, 8, PROT_READ, MAP_SHARED, descriptor, 0);
        real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
    }
    int status = real_clock_gettime(clock, value);
    if (clock == CLOCK_REALTIME) value->tv_sec += *offset;
    return status;
}
"""
DAY = 86400


class ShiftedClock:
    """Adds an offset to CLOCK_REALTIME of the processes that have `variables`. Needs `cc`."""

    def __init__(self, root):
        self._offset_path, library_path = root / "clock-offset", root / "clock.so"
        self._offset_path.write_bytes(bytes(8))
        command = ["cc", "-shared", "-fPIC", "-x", "c", "-o", library_path, "-", "-ldl"]
        subprocess.run(command, input=_CLOCK_SOURCE, text=True, check=True)
        self.variables = {"LD_PRELOAD": str(library_path), "CLOCK_OFFSET_FILE": str(self._offset_path)}

    def set_offset(self, seconds):
        with open(self._offset_path, "r+b") as file:
            file.write(int(seconds).to_bytes(8, "little", signed=True))


def issue_credential(cluster, user):
    """Return the environment variables with which a command acts as `user`."""
    path = cluster.root / f"{user}.toml"
    cluster.require_command("credential", "issue", user, "-o", path)
    return {"RECELL_CLUSTER": str(path), "RECELL_HOME": str(cluster.root / f"home-{user}")}


def count_users_over_quota(cluster):
    """Return the lowest `users_over_quota` metric of the store nodes."""
    nodes = cluster.read_json("cluster", "status")["nodes"]
    return min(node["metrics"]["users_over_quota"] for node in nodes if "store" in node["roles"])


def set_exceeded_quota(cluster, user, quota):
    """Set the `quota` of `user`, and wait until every store node refuses that user."""
    cluster.require_command("limits", "--quota", f"{user}={quota}")
    cluster.require_command("usage")
    require_condition(
        wait_until(lambda: count_users_over_quota(cluster), 30, 0.5), f"{user} is not over the quota"
    )
