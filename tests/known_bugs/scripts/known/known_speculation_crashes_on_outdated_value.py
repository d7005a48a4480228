"""Native code crashes `recell run` on a value from an outdated input.

Trigger: one of 100 files on a slow shared file system (FUSE) had a fill value as an index. The user corrects it and
adds a   cell that reads an array at that index without a bounds check.
Cause: notebook/runner.py `_assume_inputs` lets the new cell execute on the old value before the check ends.
Needs root and /dev/fuse. Extra packages: mfusepy.
--control has 20 files, too few for speculation.
"""

import resource

from harness import IS_CONTROL, Run, enter_mount_namespace, run_scenario

READER = "import glob, numpy as np\nindex = max(int(open(path).read()) for path in sorted(glob.glob('{root}/data/*')))"
EDIT = "print(np.lib.stride_tricks.as_strided(np.arange(4.0), (2,), (8 * index,)).sum())"


def get_results(site):
    site.mount_fuse("data", latency=0.3)
    site.run_shell(
        f"cd $ROOT/data-server; for index in $(seq {20 if IS_CONTROL else 100}); do echo 1 > $index; done; echo 999999999999999 > last"  # noqa: E501
    )
    site.require_run(Run([READER]))
    site.run_shell("echo 3 > $ROOT/data-server/last; touch $ROOT/data-slow")
    return "3.0", site.execute_run(Run([READER, EDIT])).format_answer()


resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
enter_mount_namespace()
run_scenario(get_results)
