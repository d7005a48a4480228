"""With the included inputs, a partner's unedited run selects another file and prints another result.

Promise: BRIEF-4: after importing a bundle, a partner sees identical variables and results.
Trigger: a cell reads all deliveries in the order of `os.path.getmtime`, and the newest one wins.
Cause: `import -o` writes the inputs with new times. The cell's METADATA observations differ, so it executes on
the order of extraction. Without `--with-inputs` the partner gets the author's result.
Control: the bundle has no inputs.
"""

import os

from harness import run_check, write_file, write_notebook

SOURCES = [
    "import glob, os",
    "values = [open(path).read() for path in sorted(sorted(glob.glob('data/*.txt')), key=os.path.getmtime)]",
    "print(values[-1])",
]


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    for index, name in enumerate(["preliminary", "final", "corrected"]):
        timestamp = 1_600_000_000 + index * 86_400
        os.utime(write_file(author.directory / f"data/{name}.txt", name), (timestamp, timestamp))
    expected = author.require_output(write_notebook(author.directory / "heat.ipynb", SOURCES), "--name", "lab/heat")
    options = [] if is_control else ["--with-inputs"]
    author.require_command("export", "lab/heat", workspace.root / "bundle", *options)
    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    process = partner.run_notebook("heat.ipynb")
    actual = f"exit status {process.returncode}" if process.returncode else process.stdout.strip()
    return expected, actual, expected == actual


run_check(run_scenario)
