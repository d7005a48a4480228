"""A lazy value of an imported checkpoint silently includes a file that is new in a directory which it lists.

Cause: client/recorded_inputs.py compares no listings for an import, whose directories are expected to differ.
Control: no file is added.
"""

from harness import run_check, write_file, write_notebook

CELL = """
import dask, glob
total = dask.delayed(lambda: sum(int(open(path).read()) for path in glob.glob('data/*.txt')))()
print(total.compute())
"""
READER = "import recell; print(recell.load_checkpoint('lab/heat')['total'].compute())"


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    for site in (author, partner):
        write_file(site.directory / "data" / "a.txt", "1")
    author.require_output(write_notebook(author.directory / "heat.ipynb", [CELL]), "--name", "lab/heat")
    author.require_command("export", "lab/heat", workspace.root / "bundle")
    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    if not is_control:
        write_file(partner.directory / "data" / "b.txt", "5")
    process = partner.run_python("-c", READER)
    actual = "InputChangedError" if "InputChangedError" in process.stderr else process.stdout.strip()
    return "1, or InputChangedError", actual, actual in ("1", "InputChangedError")


run_check(run_scenario)
