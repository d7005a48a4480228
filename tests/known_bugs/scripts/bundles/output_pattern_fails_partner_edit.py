"""A partner's threshold edit fails if the cell globs its own outputs by a prefix that holds the threshold.

Promise: BRIEF-2 and BRIEF-4.
Trigger: the outputs are beside an input, and the author has an unused file with the input's suffix there.
Cause: `_find_omitted_files` compares only the ends of patterns, so `map_2_*` counts as selecting `*.csv`.
Control: the author has no unused file.
"""

from harness import replace_text, run_check, write_file, write_notebook

CELLS = [
    "import glob\nfrom pathlib import Path\ntext = Path('data/input.csv').read_text()",
    "threshold = 1",
    "Path(f'data/map_{threshold}_a.svg').write_text(text)\nprint(*glob.glob(f'data/map_{threshold}_*'))",
]


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    write_file(author.directory / "data/input.csv", "1")
    if not is_control:
        write_file(author.directory / "data/unused.csv", "2")
    author.require_output(write_notebook(author.directory / "analysis.ipynb", CELLS), "--name", "analysis")
    author.require_command("export", "analysis", workspace.root / "bundle", "--with-inputs")
    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    replace_text(partner.directory / "analysis.ipynb", "threshold = 1", "threshold = 2")
    run = partner.run_notebook(partner.directory / "analysis.ipynb")
    expected, actual = (0, "data/map_2_a.svg"), (run.returncode, run.stdout.strip())
    return expected, actual, actual == expected


run_check(run_scenario)
