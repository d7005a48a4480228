"""A partner's edit is refused if it leaves no output in a directory that the same cell lists.

Only an absent input makes a partner's cell fail (docs/sharing.md), and this notebook has none.
Trigger: a cell's tasks write a file for each value over a threshold, and the cell then globs those files. The partner
raises the threshold, so that no file is written. The cell fails with AbsentInputError for `events/*.txt`.
Cause: `ListingNames.output_names` has only the outputs of earlier cells, so `Assumptions._list_input_listings`
(tracing/observations/assumptions.py) takes the listing for one of inputs.
Control: the next cell globs the files.
"""

# requires: faults

import json

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.script import require_condition
from tests.support.scenarios.workspace import write_notebook

PARAMETERS = "import glob, os, recell\nthreshold = {}"
DETECTION = """@recell.task
def detect_event(value, threshold):
    if value > threshold:
        with open(f'events/{value}.txt', 'w') as file:
            file.write(str(value))
os.makedirs('events', exist_ok=True)
results = detect_event.map(range(5), threshold=threshold).result()
"""
SUMMARY = "print(len(glob.glob('events/*.txt')))"


def check_edit(root, is_control):
    author, partner = (
        Cluster(root, name, options=["--stores", 1, "--workers", 1]).start_cluster() for name in "ab"
    )
    sources = [PARAMETERS.format(2), *([DETECTION, SUMMARY] if is_control else [DETECTION + SUMMARY])]
    path = write_notebook(root / "author" / "analysis.ipynb", sources)
    require_condition(
        author.require_command("run", path, "--name", "analysis").strip() == "2", "no two events"
    )
    author.require_command("export", "analysis", root / "bundle")
    partner.require_command("import", root / "bundle", "--name", "analysis", "-o", root / "partner")
    path = root / "partner" / "analysis.ipynb"
    notebook = json.loads(path.read_text())
    notebook["cells"][0]["source"] = PARAMETERS.format(9)
    path.write_text(json.dumps(notebook))
    result = partner.run_command("run", path, "--name", "analysis")
    actual = result.stderr.strip().splitlines()[-2] if result.returncode else result.stdout.strip()
    return actual == "0", "0", actual


run_with_faults(check_edit)
