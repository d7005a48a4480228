"""A partner's threshold edit fails if the cell globs its own outputs and the author has a README.md.

Promise: BRIEF-2 and BRIEF-4.
Trigger: an input and a README.md are beside the notebook. The cell lists its outputs with `*_{threshold}.*`.
Cause: `UnusedFileFinder` describes every unused entry of the notebook's directory, also those without an input's
suffix, and `UnusedEntries.may_match` ignores the text between a pattern's wildcards.
Control: the author has no README.md.
"""

from harness import replace_text, run_check, write_file, write_notebook

SOURCES = [
    "import glob\nfrom pathlib import Path\ntext = Path('input.csv').read_text()",
    "threshold = 1",
    "Path(f'map_{threshold}.svg').write_text(text)\nprint(*glob.glob(f'*_{threshold}.*'))",
]


def run_scenario(workspace, is_control):
    author, partner = (workspace.start_site(name, store_count=1, worker_count=1) for name in ("author", "partner"))
    write_file(author.directory / "input.csv", "1")
    if not is_control:
        write_file(author.directory / "README.md", "Heat maps")
    author.require_output(write_notebook(author.directory / "heat.ipynb", SOURCES), "--name", "lab/heat")
    author.require_command("export", "lab/heat", workspace.root / "bundle", "--with-inputs")
    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    replace_text(partner.directory / "heat.ipynb", "threshold = 1", "threshold = 2")
    run = partner.run_notebook(partner.directory / "heat.ipynb")
    expected, actual = (0, "map_2.svg"), (run.returncode, run.stdout.strip())
    return expected, actual, actual == expected


run_check(run_scenario)
