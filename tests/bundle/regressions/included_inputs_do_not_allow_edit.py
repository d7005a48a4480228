"""A partner's edit fails although the bundle was exported with the inputs for it.

--module-path: a local module has `DATA = Path(__file__).parent / "data"`. The control's path is relative.
  Cause: the reads are recorded under the author's absolute paths, which `--with-inputs` omits as outside the notebook's
  directory. The restored variable also names the author's directory.
--polars: cell 1 reads a frame, and the bundle is exported with `--editable-from 2`. The control uses pandas.
  Cause: the edit replays cell 1, whose inputs `Selection._select_editable_inputs` omits.
"""

# cases: --module-path --polars
# requires: polars

import sys

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import replace_text, run_in, write_file, write_notebook


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    write_file(author.directory / "data" / "days.csv", "value\n10\n")
    if "--polars" in sys.argv:
        library = "pandas" if is_control else "polars"
        setup_source = f"import {library}\nframe = {library}.read_csv('data/days.csv')"
        expression, option = "frame['value'].sum()", "--editable-from=2"
    else:
        directory = "Path('data')" if is_control else "Path(__file__).parent / 'data'"
        write_file(author.directory / "paths.py", f"from pathlib import Path\nDATA = {directory}\n")
        setup_source = "from paths import DATA"
        expression, option = "int((DATA / 'days.csv').read_text().split()[1])", "--with-inputs"
    sources = [setup_source, f"factor = 1\nprint(factor * {expression})"]
    author.require_output(write_notebook(author.directory / "heat.ipynb", sources), "--name", "lab/heat")
    author.require_command("export", "lab/heat", workspace.root / "bundle", option)
    author.directory.rename(workspace.root / "unreachable")
    author.directory.mkdir()
    partner.require_command("import", workspace.root / "bundle", "-o", partner.directory)
    replace_text(partner.directory / "heat.ipynb", "factor = 1", "factor = 2")
    process = partner.run_notebook(partner.directory / "heat.ipynb")
    actual = "a failed run" if process.returncode else process.stdout.strip()
    return "20", actual, actual == "20"


run_in(Sites, run_scenario, IS_CONTROL)
