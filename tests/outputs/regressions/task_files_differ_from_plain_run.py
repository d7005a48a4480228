"""The files that tasks leave differ from those of plain calls.

--repeated-log: a run that goes back to an earlier cell repeats a line of a log.
  The control's first cell needs no replay.
--copy-mode: a reused copy has the mode that its source had at first. The control does not change the mode.
--hard-link: a restored cell's hard link is a copy. The control executes the cell.
--temporary-link: a reused write skips a link at the name of its temporary file. The control has no link.
--rename-mode: a reused rename over a file keeps that file's mode. The control does not change the mode.
  Cause of all four: a result records the content and mode of each output, and no more.
"""

# cases: --repeated-log --copy-mode --hard-link --temporary-link --rename-mode

from tests.support.scenarios.reference import Run, compare_with_reference
from tests.support.scenarios.script import IS_CONTROL, select_case

COPY_SCRIPT = """
import os, recell, shutil
recell.task(lambda: shutil.copy("source.txt", "copy.txt")).submit().result()
print(oct(os.stat("copy.txt").st_mode))
"""
RENAME_SCRIPT = """
import pathlib, recell

@recell.task
def write_output():
    pathlib.Path("output.tmp").write_text("new")
    pathlib.Path("output.tmp").replace("output.txt")

write_output.submit().result()
print(pathlib.Path("target.txt").read_text())
"""
LINK_CELL = "import os, pathlib\npathlib.Path('rows.txt').write_text('row')\nos.link('rows.txt', 'link.txt')"
LOG_CELL = "import logging\nlogging.basicConfig(filename='rows.txt', format='%(message)s')"
# A replay cannot repeat the random number, so the run goes back to this cell once it needs the generator.
FIRST_CELL = (
    f"import os\nsample = os.urandom(8)\nitems = {'list' if IS_CONTROL else ''}(item for item in sample)"
)


def build_repeat_steps(cell, setup):
    reader = "print(len(list(globals()['ite' + 'ms'.lower()])), open('rows.txt').read().split())"
    return ["touch rows.txt", Run([setup, FIRST_CELL]), Run([setup, FIRST_CELL, cell, reader])]


CASES = {
    "--repeated-log": build_repeat_steps("logging.warning('row')", LOG_CELL),
    "--copy-mode": [
        "echo row > source.txt; chmod 644 source.txt",
        Run([COPY_SCRIPT], interface="script"),
        "rm copy.txt" if IS_CONTROL else "rm copy.txt; chmod 600 source.txt",
        Run([COPY_SCRIPT], interface="script"),
    ],
    "--temporary-link": [
        "echo old > target.txt",
        Run([RENAME_SCRIPT], interface="script"),
        "rm output.txt" if IS_CONTROL else "rm output.txt; ln -s target.txt output.tmp",
        Run([RENAME_SCRIPT], interface="script"),
    ],
    "--rename-mode": [
        "echo old > target.txt",
        Run([RENAME_SCRIPT], interface="script"),
        "true" if IS_CONTROL else "chmod 750 output.txt",
        Run([RENAME_SCRIPT, "print(oct(pathlib.Path('output.txt').stat().st_mode))"], interface="script"),
    ],
    "--hard-link": [
        *([] if IS_CONTROL else [Run([LINK_CELL]), "rm rows.txt link.txt"]),
        Run([LINK_CELL]),
        Run(["import os\nprint(os.path.samefile('rows.txt', 'link.txt'))"], interface="script"),
    ],
}
compare_with_reference(*select_case(CASES))
