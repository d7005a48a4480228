"""An unedited import of a default bundle executes over no files and prints 0, with exit status 0.

Trigger: the notebook finds its inputs with `glob.glob('*/tasmax.txt')`, one per model directory. The same
happens with `Path('.').rglob` and `os.listdir('.')`. The partner follows docs/sharing.md and edits nothing.
Cause: tracing/observations/validation.py, `Validator._apply_assumption`, assumes a listing only if it is empty.
The notebook's directory holds at least the notebook, so names that are absent inputs count as a change.
Control: the model directories are below `data/`, whose listing is empty at the partner.
"""

from harness import run_check, write_file, write_notebook


def run_scenario(workspace, is_control):
    prefix = "data/" if is_control else ""
    sources = [
        f"import glob\npaths = sorted(glob.glob('{prefix}*/tasmax.txt'))",
        "values = [float(line) for path in paths for line in open(path)]",
        "print('hot days', sum(value > 30 for value in values))",
    ]
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    for model in ("cesm", "miroc", "mpi"):
        write_file(author.directory / f"{prefix}{model}" / "tasmax.txt", "29\n31\n35\n")
    path = write_notebook(author.directory / "heat.ipynb", sources)
    expected = author.require_output(path, "--name", "lab/heat")
    author.require_command("export", "lab/heat", workspace.root / "bundle")
    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    process = partner.run_notebook(partner.directory / "heat.ipynb")
    output = process.stdout.strip()
    return expected, f"{output} (exit status {process.returncode})", output == expected


run_check(run_scenario)
