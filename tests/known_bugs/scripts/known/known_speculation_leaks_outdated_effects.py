"""A cell that executes on outdated inputs writes to an inherited descriptor and sends a signal from C.

Trigger: `recell run 9>>totals.txt`, after one of 100 files on a slow shared file system (FUSE) has changed. The new
cell   writes the total to descriptor 9, and signals this script only if the total is the old one.
Cause: tracing/effect_gate.py holds only intercepted system calls, which `write` and `kill` are not.
Needs root and /dev/fuse. Extra packages: mfusepy.
--control has 20 files, too few for speculation.
"""

import os
import signal

from harness import IS_CONTROL, Run, enter_mount_namespace, run_scenario

FILE_COUNT = 20 if IS_CONTROL else 100
READER = "import glob\ntotal = sum(int(open(path).read()) for path in sorted(glob.glob('{root}/data/*')))"
EDIT = f"""
import ctypes, os
os.write(9, b"%d " % total)
if total == {FILE_COUNT}:
    ctypes.CDLL(None).kill({os.getpid()}, {int(signal.SIGUSR1)})
"""


def get_results(site):
    signals = []
    signal.signal(signal.SIGUSR1, lambda number, frame: signals.append(number))
    site.mount_fuse("data", latency=0.3)
    site.run_shell(f"for index in $(seq {FILE_COUNT}); do echo 1 > $ROOT/data-server/$index; done")
    site.require_run(Run([READER]))
    site.write_notebook([READER, EDIT])
    site.run_shell("echo 5 > $ROOT/data-server/9; touch $ROOT/data-slow")
    site.run_shell("(sleep 10; rm $ROOT/data-slow) & recell run analysis.ipynb 9>>$ROOT/totals.txt; wait")
    return (
        {"written": [str(FILE_COUNT + 4)], "signal_count": 0},
        {"written": (site.root / "totals.txt").read_text().split(), "signal_count": len(signals)},
    )


enter_mount_namespace()
run_scenario(get_results)
