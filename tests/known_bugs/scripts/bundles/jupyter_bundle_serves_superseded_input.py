"""A bundle of a Jupyter session gives the partner the results of an input version that the author had replaced.

Trigger: in one kernel, the author runs all cells, corrects the input file, runs all cells again, and exports. The
cell that reads the file has a `del`, and a deleted scratch cell has left a variable in the kernel. The partner
imports and runs without editing. With `--with-inputs`, the export instead always fails with "The input
changed after the notebook ran".
Cause: the checkpoint keeps the superseded execution (notebook/jupyter/kernel_checkpoints.py,
`_drop_superseded_steps`). bundle/selection.py, `Selection.list_assumed_inputs`, lists the
observations of both executions, so the absent file matches both digests, and `CellIndex.find_cell` takes the oldest.
Control: the author restarts the kernel before the second execution.
Extra packages: jupyter_client.
"""

import sys

from harness import Kernel, run_check, write_file, write_notebook

SOURCES = [
    "lines = open('station.txt').readlines()\nvalues = list(map(float, lines))\ndel lines",
    "print('maximum', max(values))",
]


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    path = write_notebook(author.directory / "heat.ipynb", SOURCES)
    versions = ["30\n999\n", "30\n35\n"]
    for contents in [[item] for item in versions] if is_control else [versions]:
        with Kernel(author, path, "lab/heat") as kernel:
            for content in contents:
                write_file(author.directory / "station.txt", content)
                kernel.run_cell(1)
                expected = kernel.run_cell(2)
                write_notebook(path, [*SOURCES, "outliers = [value for value in values if value > 60]"])
                kernel.run_cell(3)
                write_notebook(path, SOURCES)
    options = ["--with-inputs"] if "--with-inputs" in sys.argv else []
    export = author.run_command("export", "lab/heat", workspace.root / "bundle", *options)
    if export.returncode:
        return expected, export.stderr.strip(), False
    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    actual = partner.run_notebook(partner.directory / "heat.ipynb").stdout.strip()
    return expected, actual, actual == expected


run_check(run_scenario)
