"""The wait for the input check counts on an edited cell's clock, and its shortened result is saved.

Trigger: cell 1 read 100 files on a slow shared file system (FUSE). A new cell starts a 2 s time limit, writes a
local log line   and does 100 instant steps. No input has changed. A third run, with a fast file system, restores the
wrong count.
Cause: notebook/speculation.py `Speculation._wait_on_main_thread` holds the write until the check ends.
Needs root and /dev/fuse. Extra packages: mfusepy.
--control has 20 files, too few for speculation.
"""

from harness import IS_CONTROL, Run, enter_mount_namespace, run_scenario

READER = "import glob, time\ntotal = sum(int(open(path).read()) for path in sorted(glob.glob('{root}/data/*')))"
SOLVER = """
deadline = time.monotonic() + 2
with open("solver.txt", "w") as log:
    log.write("started")
step_count = 0
while step_count < 100 and time.monotonic() < deadline:
    step_count += 1
print(step_count)
"""


def get_results(site):
    site.mount_fuse("data", latency=0.3)
    site.run_shell(f"for index in $(seq {20 if IS_CONTROL else 100}); do echo 1 > $ROOT/data-server/$index; done")
    site.require_run(Run([READER]))
    site.run_shell("touch $ROOT/data-slow")
    second = site.execute_run(Run([READER, SOLVER]))
    site.run_shell("rm $ROOT/data-slow")
    third = site.execute_run(Run([READER, SOLVER]))
    print(second.log, third.log)
    return ["100", "100"], [second.format_answer(), third.format_answer()]


enter_mount_namespace()
run_scenario(get_results)
