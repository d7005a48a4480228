"""A partner's unedited run computes on no files if the notebook derives an absolute path of its data.

Trigger: one cell sets `data_directory = Path.cwd() / "data"`, and another globs it. `resolve()` and `abspath` have the
same effect. The partner's run prints 0 instead of 10, and exits with 0. With `--with-inputs`, the export also omits the
files, and warns that they are outside the notebook's directory. With `--link`, `data` is a link to `v2`, and the last
cell resolves it.
Cause: the reads are recorded under the author's absolute paths. The cells execute at the partner because the notebook's
directory differs, and `Assumptions.find_missed_inputs` does not map those paths to the partner's directory.
`Selection._list_unwritten_files` drops them by `is_inside_root`. With `--link`, only paths under `v2` are assumed, and
the bundle has no link.
Control: the path is relative.
"""

# cases: default --with-inputs --link

import sys

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in, write_file, write_notebook

TOTAL_SOURCE = "print(sum(int(path.read_text()) for path in DIRECTORY.glob('*.txt')))"


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    is_linked = "--link" in sys.argv
    for value in range(1, 5):
        write_file(author.directory / ("v2" if is_linked else "data") / f"{value}.txt", str(value))
    if is_linked:
        (author.directory / "data").symlink_to("v2")
    directory = "Path('data')" if is_control or is_linked else "Path.cwd() / 'data'"
    expression = "data_directory.resolve()" if is_linked and not is_control else "data_directory"
    sources = [
        "from pathlib import Path",
        f"data_directory = {directory}",
        TOTAL_SOURCE.replace("DIRECTORY", expression),
    ]
    options = ["--with-inputs"] if "--with-inputs" in sys.argv else []
    author.require_output(write_notebook(author.directory / "heat.ipynb", sources), "--name", "lab/heat")
    author.require_command("export", "lab/heat", workspace.root / "bundle", *options)
    author.directory.rename(workspace.root / "unreachable")
    author.directory.mkdir()
    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    process = partner.run_notebook(partner.directory / "heat.ipynb")
    actual = "a failed run" if process.returncode else process.stdout.strip()
    return "10, or a failed run", actual, actual in ("10", "a failed run")


run_in(Sites, run_scenario, IS_CONTROL)
