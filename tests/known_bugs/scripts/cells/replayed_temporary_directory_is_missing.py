"""With `tempfile.TemporaryDirectory(dir="scratch")` in a variable, an edit gives a wrong answer or a failure.

The replay creates the directory under another name and only in its discarded staging area. An edited cell then
silently finds no files in it. If a cell in between writes there, the run exits with 1 in that unedited cell with
FileNotFoundError, as does every further run of these sources.

Trigger: edit the last cell.
Cause: notebook/temporary_directories.py `reduce_directory` refuses a `dir` argument, so the cell is replayed. In
replay/temporary_names.py the saved name is taken by the restored directory, and the replay's other name is accepted.
Control: no `dir` argument.
"""

import sys

from harness import Run, check_scenarios

arguments = "" if "--control" in sys.argv else "dir='scratch'"
cells = [
    "import tempfile\nfrom pathlib import Path",
    f"directory = tempfile.TemporaryDirectory({arguments})",
    "Path(directory.name, 'mean.txt').write_text('14.2');",
    "print(Path(directory.name, 'mean.txt').read_text())\ndirectory.cleanup()",
]
edited_run = Run([*cells[:-1], "pass\n" + cells[-1]])
first_cells = [cells[0], "\n".join(cells[1:3])]
COUNT_FILES = "print(len(list(Path(directory.name).glob('*.txt'))), 'files')\ndirectory.cleanup()"
check_scenarios(
    {
        "listing": [
            "mkdir scratch",
            Run([*first_cells, COUNT_FILES]),
            Run([*first_cells, "pass\n" + COUNT_FILES]),
        ],
        "writing": ["mkdir scratch", Run(cells), edited_run, edited_run],
    }
)
