"""A cell that ignores ENOSPC is saved with its truncated output if space is freed within 20 ms.

Trigger: a file in an ignored directory fills the disk. The cell frees it through a descriptor, which recell
does not see, just as it does not see another program's calls.
Cause: tracing/outputs/free_space.py samples the free space, because writes are not intercepted.
--control leaves the disk full until the run has ended.
"""

# requires: mounts

import subprocess

from tests.support.scenarios.reference import ReferenceSite, Run
from tests.support.scenarios.script import IS_CONTROL, SetupError, enter_mount_namespace
from tests.support.scenarios.workspace import run_in

SIZE = 2**20
CELL = f"""
import os
descriptor = os.open("disk/values.bin", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
os.write(descriptor, bytes({SIZE}))
{"" if IS_CONTROL else "os.ftruncate(os.open('disk/other/filler', os.O_WRONLY), 0)"}
os.close(descriptor)
"""


def get_results(site):
    site.run_shell("mkdir disk; mount -t tmpfs -o size=4m tmpfs disk; mkdir disk/other")
    site.cleanup.callback(subprocess.run, ["umount", "--lazy", site.directory / "disk"])
    site.run_shell("head -c 3500K /dev/zero > disk/other/filler")
    run = Run([CELL], {"RECELL_IGNORE_PATHS": "{root}/project/disk/other"})
    site.require_run(run)
    if (path := site.directory / "disk/values.bin").stat().st_size == SIZE:
        raise SetupError("the first run's output is complete")
    site.run_shell("rm disk/values.bin disk/other/filler")
    site.require_run(run)
    return SIZE, path.stat().st_size


enter_mount_namespace()
run_in(ReferenceSite, get_results)
