"""A lost result that a task returned as a Ref or as a `recell.File` fails every later run, instead of being recomputed.

Trigger: a bit flips in the only copy of a nested task's result, whose Ref the parent returns. With `--file`, in
the content of a returned `recell.File`. Each later run of the script raises ContentMissingError, also after `fsck`.
A script has no checkpoint for `invalidate`.
Cause: `Lineage.recover_results` (client/lineage.py) finds a producer only if the lost digest is a batch's own result.
For a blob that a result links, it raises without flagging an entry, so the next run reuses the same entries.
Control: the task returns the bytes themselves, and the same bit flips.
"""

# requires: faults

import random
import shutil
import sys

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.processes import get_last_line

PROGRAM = """import pathlib, random, recell, tempfile
@recell.task
def compute_field():
    return random.Random(1).randbytes(5000)
@recell.task
def submit_field():
    return compute_field.submit()
@recell.task
def write_field():
    path = pathlib.Path(tempfile.mkdtemp(), 'field')
    path.write_bytes(compute_field())
    return recell.File(path)
print(len({expression}))"""


def check_recomputation(root, is_control):
    cluster = Cluster(root, options=["--stores", 1, "--workers", 1]).start_cluster()
    expression = "submit_field.submit().result().result()"
    if is_control:
        expression = "compute_field.submit().result()"
    elif "--file" in sys.argv:
        expression = "pathlib.Path(write_field.submit().result()).read_bytes()"
    source = PROGRAM.format(expression=expression)
    cluster.require_python(source)
    for process in cluster.processes.values():
        process.terminate()
        process.wait()
    cluster.flip_bit("store-0", random.Random(1).randbytes(5000)[1000:1032])
    shutil.rmtree(root / "home" / "files", ignore_errors=True)  # Another user has no local copy.
    cluster.start_cluster()
    actual = [get_last_line(cluster.run_python(source))]
    cluster.run_command("fsck")
    actual.append(get_last_line(cluster.run_python(source)))
    expected = ["5000", "5000"]
    return actual == expected, expected, actual


run_with_faults(check_recomputation)
