"""An unedited import of a bundle with inputs gives another answer than the author's, with exit status 0.

Trigger: a cell lists `data/*.txt`, and the bundle includes only some of those files. `--editable-from 3` includes
the years that cell 3 and later read. With this script's `--with-inputs`, the notebook reads every second file
and the export uses `--with-inputs`.
Cause: bundle/selection.py, `Selection.list_input_files`, includes only files that were opened, so `import -o`
creates a partial directory. tracing/observations/validation.py, `Validator._apply_assumption`, assumes a listing
only if it is empty. The partial listing counts as a change, and the cells execute on the subset.
Control: the export includes no inputs.
"""

import sys

from harness import run_check, write_file, write_notebook

EDITABLE_SOURCES = [
    "import glob\npaths = sorted(glob.glob('data/*.txt'))",
    "baseline = sum(float(open(path).read()) for path in paths) / len(paths)",
    "threshold = 2",
    "anomalies = [float(open(path).read()) - baseline for path in paths[-3:]]\n"
    "print('baseline', baseline, 'hot years', sum(value > threshold for value in anomalies))",
]
SUBSAMPLE_SOURCES = [
    "import glob\npaths = sorted(glob.glob('data/*.txt'))[::2]",
    "print('baseline', sum(float(open(path).read()) ** 2 for path in paths) / len(paths), 'of', len(paths))",
]


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    has_all_inputs = "--with-inputs" in sys.argv
    path = write_notebook(author.directory / "heat.ipynb", SUBSAMPLE_SOURCES if has_all_inputs else EDITABLE_SOURCES)
    for index in range(10):
        write_file(author.directory / "data" / f"199{index}.txt", str(20 + index))
    expected = author.require_output(path, "--name", "lab/heat")
    options = [] if is_control else ["--with-inputs"] if has_all_inputs else ["--editable-from", 3]
    author.require_command("export", "lab/heat", workspace.root / "bundle", *options)
    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    process = partner.run_notebook(partner.directory / "heat.ipynb")
    executed_count = sum(cell["status"] != "restored" for cell in process.cells)
    output = process.stdout.strip()
    return (
        f"{expected!r} with 0 cells executed",
        f"{output!r} with {executed_count} cells executed and exit status {process.returncode}",
        output == expected and executed_count == 0,
    )


run_check(run_scenario)
