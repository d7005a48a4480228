"""A partner without the inputs edits the threshold and gets 0 with exit status 0.

Trigger: the cell below the threshold finds its inputs with `glob.glob`. With `--probe`, it instead applies a
correction file `if os.path.exists(...)`. The partner imports a default bundle and edits the threshold.
Cause: assumed inputs apply only when a saved result is validated (tracing/observations/validation.py,
`Validator._apply_assumption`). Nothing compares the LISTING and PROBE observations of an executing cell with
`Session.assumed_inputs`, so the cell sees an empty directory, succeeds, and is saved and committed.
Control: the partner has the input files.
"""

import shutil
import sys

from harness import replace_text, run_check, write_file, write_notebook

LISTING_SOURCES = [
    "import glob, recell\n@recell.task\ndef read_values(path):\n    return [float(line) for line in open(path)]",
    "threshold = 30",
    "years = read_values.map(sorted(glob.glob('data/19*.txt'))).result()\n"
    "print('hot days', sum(value > threshold for values in years for value in values))",
]
PROBE_SOURCES = [
    "import os\nvalues = list(range(20, 40))",
    "threshold = 30",
    "bias = float(open('data/bias.txt').read()) if os.path.exists('data/bias.txt') else 0.0\n"
    "print('hot days', sum(value - bias > threshold for value in values))",
]


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    sources = PROBE_SOURCES if "--probe" in sys.argv else LISTING_SOURCES
    author_path = write_notebook(author.directory / "heat.ipynb", sources)
    write_file(author.directory / "data" / "bias.txt", "3.0")
    for index in range(6):
        write_file(author.directory / "data" / f"199{index}.txt", "\n".join(map(str, range(20, 35 + index))))
    author.require_output(author_path, "--name", "lab/heat")
    author.require_command("export", "lab/heat", workspace.root / "bundle")
    replace_text(author_path, "threshold = 30", "threshold = 32")
    expected = author.require_output(author_path, "--name", "lab/heat")

    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    if is_control:
        shutil.copytree(author.directory / "data", partner.directory / "data")
    partner_path = partner.directory / "heat.ipynb"
    partner.require_output(partner_path)
    replace_text(partner_path, "threshold = 30", "threshold = 32")
    process = partner.run_notebook(partner_path)
    output = process.stdout.strip()
    return (
        f"{expected!r}, or a failure",
        f"{output!r} with exit status {process.returncode}",
        output == expected or (process.returncode != 0 and not is_control),
    )


run_check(run_scenario)
