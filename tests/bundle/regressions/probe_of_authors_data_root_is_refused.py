"""A partner who has all the data cannot edit a notebook that chooses between the two sites' directories.

Promise: data may be mounted elsewhere under the same root name (docs/sharing.md).
Trigger: a cell takes the first existing one of two directories, the author's and the partner's. Each site names its
own as the data root. After any edit the cell computes the right value, and fails with AbsentInputError.
Cause: `Assumptions.find_missed_inputs` (tracing/observations/assumptions.py) also maps the inputs under the author's
root directories, and does not check whether they are present under the partner's.
Control: the partner's directory is tested first.
"""

# requires: faults

import json

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.workspace import write_notebook

SELECTION = """directory = next(path for path in {paths!r} if os.path.isdir(path))
print(factor * int(open(directory + '/input.txt').read()))"""


def check_edit(root, is_control):
    author, partner = (
        Cluster(root, name, options=["--stores", 1, "--workers", 1]).start_cluster() for name in "ab"
    )
    author_data, partner_data = root / "author-data", root / "partner-data"
    author.environment["RECELL_DATA_ROOTS"] = f"data={author_data}"
    partner.environment["RECELL_DATA_ROOTS"] = f"data={partner_data}"
    author_data.mkdir()
    (author_data / "input.txt").write_text("5")
    paths = sorted([str(author_data), str(partner_data)], reverse=is_control)
    path = write_notebook(
        root / "author" / "analysis.ipynb", ["import os\nfactor = 1", SELECTION.format(paths=paths)]
    )
    author.require_command("run", path, "--name", "analysis")
    author.require_command("export", "analysis", root / "bundle")
    author_data.rename(partner_data)
    partner.require_command("import", root / "bundle", "--name", "analysis", "-o", root / "partner")
    path = root / "partner" / "analysis.ipynb"
    notebook = json.loads(path.read_text())
    notebook["cells"][0]["source"] = "import os\nfactor = 2"
    path.write_text(json.dumps(notebook))
    result = partner.run_command("run", path, "--name", "analysis")
    actual = result.stderr.strip().splitlines()[-2] if result.returncode else result.stdout.strip()
    return actual == "10", "10", actual


run_with_faults(check_edit)
