"""GC deletes results that a running script has loaded from a checkpoint and already used.

Trigger: a script calls `recell.load_checkpoint`, takes a RefList from it and reads its values. While the script
still runs, the author runs an edited notebook, then `recell prune --keep 1` and `recell gc --keep-unused 0s`.
The script's next read of the same Refs raises ContentMissingError, although its session is open.
With --notebook, the reader is a cell that keeps the Refs in a variable. Its `recell run` exits with 0, and commits a
checkpoint that references the deleted results.
Cause: `load_checkpoint` (notebook/checkpoint_mapping.py) neither confirms nor pins the checkpoint, unlike
`Continuation.__init__`, and `Primary.get_blobs` stamps nothing and records no use.
Control: no `gc`.
"""

import sys

from harness import IS_CONTROL, SetupError, get_last_line, run_case, wait_until

SOURCE = """
import random
import recell

@recell.task
def simulate_member(member, year_count):
    return [random.random() for _ in range(year_count)]

members = simulate_member.map(range(4), year_count=%d)
"""
READER = """
import recell

members = recell.load_checkpoint("analysis")["members"]
print(sum(map(sum, members.result())), flush=True)
input()
try:
    print(sum(map(sum, members.result())))
except recell.RecellError as error:
    print(f"{type(error).__name__}: {error}")
"""
READER_CELL = """
import os
import time
import recell

members = recell.load_checkpoint("analysis")["members"]
members.result()
open({path!r}, "w").close()
while os.path.exists({path!r}):
    time.sleep(0.1)
"""
CHECKER = "import recell; print(sum(map(sum, recell.load_checkpoint(%r)['members'].result())))"


def replace_checkpoint(workspace):
    workspace.require_notebook("analysis", [SOURCE % 2000])
    workspace.require_command("prune", "analysis", "--keep", 1)
    if not IS_CONTROL:
        print("gc:", workspace.collect_garbage())


def read_from_notebook(workspace):
    marker_path = workspace.ignored / "reading"
    workspace.write_notebook("reader", [READER_CELL.format(path=str(marker_path))])
    reader = workspace.start_process("recell", "run", "reader.ipynb")
    if not wait_until(marker_path.exists, 120):
        raise SetupError("The cell did not load the checkpoint")
    replace_checkpoint(workspace)
    marker_path.unlink()
    print(reader.communicate(timeout=200)[1], end="")
    return get_last_line(workspace.run_script(CHECKER % "reader"))


def read_from_script(workspace):
    reader = workspace.start_process(sys.executable, "-c", READER)
    if not reader.stdout.readline():
        raise SetupError(reader.stderr.read())
    replace_checkpoint(workspace)
    return reader.communicate("\n", timeout=200)[0].strip()


def compare_outcomes(workspace):
    workspace.require_notebook("analysis", [SOURCE % 1000])
    workspace.require_command("gc")  # An earlier cycle, as runs every 6 hours, ends the first epoch.
    expected = str(float(get_last_line(workspace.run_script(CHECKER % "analysis"))))
    return expected, (read_from_notebook if "--notebook" in sys.argv else read_from_script)(workspace)


run_case(compare_outcomes)
