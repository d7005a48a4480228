"""A task that removes or renames its work directory fails with "staging directory ... was removed".

Promise: docs/outputs.md#unstaged-changes.
Trigger: the worker's TMPDIR has less than 1 GiB free. A task writes a file in an existing directory, appends to a
log, which ends staging, and removes that directory. With --rename, it renames the directory.
Cause: `StagingArea._move_to` (tracing/outputs/staging_area.py) makes the user's directory `_parent`, and
`_check_parent` takes its absence for a cleanup of TMPDIR, although staging has ended.
Control: TMPDIR has 2 GiB free.
"""

# cases: default --rename
# requires: faults

import subprocess
import sys

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line

PROGRAM = """import os, pathlib, recell, shutil, sys
@recell.task
def run_model(renames_directory):
    pathlib.Path('work/result').write_text('1')
    with open('model.log', 'a') as file:
        file.write('x')
    os.rename('work', 'done') if renames_directory else shutil.rmtree('work')
    return 'finished'
os.mkdir('work')
pathlib.Path('model.log').touch()
print(run_model.submit('--rename' in sys.argv).result())"""


def check_result(root, is_control):
    (root / "tmp").mkdir()
    size = "2G" if is_control else "300M"
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", root / "tmp"], check=True)
    try:
        cluster = Cluster(root, options=["--stores", 1, "--workers", 1]).start_cluster()
        result = cluster.run_python(PROGRAM, *sys.argv[1:])
    finally:
        subprocess.run(["umount", "--lazy", root / "tmp"])
    actual = next((line for line in result.stderr.splitlines() if "TaskError" in line), get_last_line(result))
    return actual == "finished", "finished", actual


run_with_faults(check_result)
