"""The files that tasks leave differ from those of plain calls.

--missing-parent: a reused write creates its directory, where the call fails. The control keeps the directory.
  Cause: a result records the content and mode of each output, and no more.
--repeated-append, --repeated-log: a run that goes back to an earlier cell repeats a task's append, or a line of a log.
  Both are fixed. The control's first cell needs no replay.
"""

from harness import IS_CONTROL, Run, compare_with_reference, select_case

WRITE_SCRIPT = """
import pathlib, recell
try:
    recell.task(lambda: pathlib.Path("results/mean.txt").write_text("14.2")).submit().result()
    print("written")
except FileNotFoundError:
    print("no directory")
"""
APPEND_TASK = """
import recell

@recell.task
def append_row():
    with open("rows.txt", "a") as file:
        file.write("row ")

append_row.submit().result();
"""
LOG_CELL = "import logging\nlogging.basicConfig(filename='rows.txt', format='%(message)s')"
# A replay cannot repeat the random number, so the run goes back to this cell once it needs the generator.
FIRST_CELL = f"import os\nsample = os.urandom(8)\nitems = {'list' if IS_CONTROL else ''}(item for item in sample)"


def build_repeat_steps(cell, setup="pass"):
    reader = "print(len(list(globals()['ite' + 'ms'.lower()])), open('rows.txt').read().split())"
    return ["touch rows.txt", Run([setup, FIRST_CELL]), Run([setup, FIRST_CELL, cell, reader])]


CASES = {
    "--missing-parent": [
        "mkdir results",
        Run([WRITE_SCRIPT], interface="script"),
        "rm results/mean.txt" if IS_CONTROL else "rm -r results",
        Run([WRITE_SCRIPT], interface="script"),
    ],
    "--repeated-append": build_repeat_steps(APPEND_TASK),
    "--repeated-log": build_repeat_steps("logging.warning('row')", LOG_CELL),
}
compare_with_reference(*select_case(CASES))
