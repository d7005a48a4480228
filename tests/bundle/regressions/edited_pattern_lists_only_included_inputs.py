"""A partner's edit of a glob pattern computes on the included files alone, without a notice.

Promise: docs/sharing.md: work that lists the directory of an absent input fails.
Trigger: the author lists `data`, and reads the first of its yearly directories. The bundle is exported with
`--editable-from 3`. The partner takes both years. `os.listdir` shows `data/1991`, which is absent, and a glob in it is
empty, so the run prints 1 instead of 3. With `--flat`, the files are in one directory and the edit widens the pattern.
Cause: `_InputPaths.find_unlisted_input` knows only the names that the author's patterns matched. It does not test
whether the listed directory is itself one of `FileLayout.listed_directories`.
With `--suffix`, the wider pattern adds a suffix, and `FileLayout.partial_listings` has only the suffixes of inputs.
Control: the author's run reads both years, so the bundle has them.
"""

import sys

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import replace_text, run_in, write_file, write_notebook

NESTED_SOURCES = [
    "import glob, os\nfrom pathlib import Path",
    "years = sorted(os.listdir('data'))",
    "year_count = YEAR_COUNT\n"
    "paths = [path for year in years[:year_count] for path in glob.glob(f'data/{year}/*.txt')]",
    "print(sum(int(Path(path).read_text()) for path in paths))",
]
FLAT_SOURCES = [
    NESTED_SOURCES[0],
    "decade = 199",
    "year_count = YEAR_COUNT\npaths = glob.glob(f'data/{decade}[0-{year_count - 1}].txt')",
    NESTED_SOURCES[3],
]
SUFFIX_SOURCES = [
    *FLAT_SOURCES[:2],
    "year_count = YEAR_COUNT\n"
    "paths = [path for suffix in ('txt', 'csv')[:year_count] for path in glob.glob(f'data/*.{suffix}')]",
    NESTED_SOURCES[3],
]
# The cells, and the names of the files in `data`.
DEFAULT_CASE = NESTED_SOURCES, ("1990/a.txt", "1991/a.txt")
CASES = {
    "--flat": (FLAT_SOURCES, ("1990.txt", "1991.txt")),
    "--suffix": (SUFFIX_SOURCES, ("1990.txt", "1991.csv")),
}


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    templates, file_names = next(
        (CASES[argument] for argument in sys.argv if argument in CASES), DEFAULT_CASE
    )
    for value, file_name in enumerate(file_names, 1):
        write_file(author.directory / "data" / file_name, str(value))
    year_count = "3" if is_control else "1"
    sources = [source.replace("YEAR_COUNT", year_count) for source in templates]
    author.require_output(write_notebook(author.directory / "heat.ipynb", sources), "--name", "lab/heat")
    author.require_command("export", "lab/heat", workspace.root / "bundle", "--editable-from", 3)
    author.directory.rename(workspace.root / "unreachable")
    author.directory.mkdir()
    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    replace_text(partner.directory / "heat.ipynb", f"year_count = {year_count}", "year_count = 2")
    process = partner.run_notebook(partner.directory / "heat.ipynb")
    actual = "a failed run" if process.returncode else process.stdout.strip()
    return "3, or a failed run", actual, actual in ("3", "a failed run")


run_in(Sites, run_scenario, IS_CONTROL)
