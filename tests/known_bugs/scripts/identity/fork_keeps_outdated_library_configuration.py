"""A forked run uses the `matplotlibrc` of the previous run, although a restored cell has put another one back.

Symptom: the notebook's first cell writes `matplotlibrc`, and the second imports pyplot. After the first cell
returns to an earlier version, the run executes the edited last cell with the font size of the other version.
The exit status is 0. With RECELL_PRELOAD=off (--control) the same steps give ipykernel's output.
With --removed, the last cell removes the file, and a plain edit of the third gets matplotlib's defaults. That
result is saved, so a later run without a server restores it.

Trigger: a restored cell above the imports writes a file that an import reads, and the file had another state
when the command started, as after an undone edit or another value of `-p`.

Cause (read from the code; the control confirms the fork): `PreloadServer._handle_request` calls
`ImportInputs.has_changed` before the fork, and so before restored cells publish their files.
`NotebookRunner._check_libraries` then compares only module names, and `list_preloadable_modules` does not end
its list at a cell with file effects.
"""

import sys

from tests.support.scenarios.reference import ReferenceSite, Run
from tests.support.scenarios.script import IS_CONTROL, require_equal
from tests.support.scenarios.workspace import run_in, write_notebook

SERVER_START_DURATION = 15
# The commands share one session, as in a terminal. A command that leads its session gets no server.
SESSION_SCRIPT = f"""
for notebook in ../versions/*.ipynb; do
    cp "$notebook" analysis.ipynb
    recell run analysis.ipynb
    [ "$notebook" = ../versions/3.ipynb ] || sleep {SERVER_START_DURATION}
done
"""


def create_cells(font_size, label):
    return [
        f'with open("matplotlibrc", "w") as file:\n    file.write("font.size: {font_size}")\ndel file',
        "import matplotlib.pyplot as plt",
        f'print("{label}", plt.rcParams["font.size"])',
        *['import os\nos.remove("matplotlibrc")'] * ("--removed" in sys.argv),
    ]


def compare_outputs(site):
    font_sizes = [11] * 4 if "--removed" in sys.argv else [11, 22, 22, 11]
    versions = [create_cells(font_size, f"run {index}") for index, font_size in enumerate(font_sizes, 1)]
    expected = [site.require_run(Run(cells), uses_recell=False).output for cells in versions]
    (site.directory / "matplotlibrc").unlink(missing_ok=True)
    for index, cells in enumerate(versions):
        write_notebook(site.root / f"versions/{index}.ipynb", cells)
    mode = "off" if IS_CONTROL else "libraries"
    actual = site.require_process("bash", "-ec", SESSION_SCRIPT, RECELL_PRELOAD=mode).stdout.splitlines()
    require_equal(actual[0], expected[0], "the first output")
    return expected, actual


run_in(ReferenceSite, compare_outputs)
