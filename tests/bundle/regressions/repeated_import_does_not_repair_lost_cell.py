"""Importing a bundle again does not repair a cell whose value was lost, once a run has noticed the loss.

Promise: `gc` and docs/storage.md advise importing again.
Trigger: the only copy of an imported value is corrupt. A run fails, because the partner lacks the input. The partner
imports the bundle again. The value is back, but the cell still executes and fails.
Cause: the cell lookup discards a cell with a lost value, which retires its entry. `publish_entries`
(bundle/transfer.py) takes every retired entry for an invalidated one, and skips it.
Control: no run precedes the second import.
"""

# requires: faults

import json
import shutil

from tests.support.scenarios.faults import Cluster, run_with_faults
from tests.support.scenarios.script import require_condition
from tests.support.scenarios.workspace import write_notebook

SOURCES = ["import os\nvalue = open('input.txt', 'rb').read() + os.urandom(50_000)", "print(len(value))"]


def check_repair(root, is_control):
    author, partner = (
        Cluster(root, name, options=["--stores", 1, "--workers", 1]).start_cluster() for name in "ab"
    )
    path = write_notebook(root / "author" / "analysis.ipynb", SOURCES)
    (root / "author" / "input.txt").write_text("UNIQUE-PATTERN")
    author.require_command("run", path, "--name", "analysis")
    author.require_command("export", "analysis", root / "bundle")
    shutil.rmtree(root / "author")
    partner.require_command("import", root / "bundle", "--name", "analysis", "-o", root / "partner")
    partner.kill_nodes(*partner.list_nodes())
    partner.flip_bit("store-0", b"UNIQUE-PATTERN")
    partner.start_cluster()
    require_condition(partner.run_command("fsck").returncode == 1, "fsck found no damage")
    path = root / "partner" / "analysis.ipynb"
    notebook = json.loads(path.read_text())
    notebook["cells"][1]["source"] = "print(len(value) + 1)"
    path.write_text(json.dumps(notebook))
    if not is_control:
        require_condition(
            partner.run_command("run", path, "--name", "analysis").returncode, "the value is not lost"
        )
    partner.require_command("import", root / "bundle", "--name", "analysis")
    result = partner.run_command("run", path, "--name", "analysis")
    actual = result.stderr.strip().splitlines()[-3:] if result.returncode else result.stdout.strip()
    return actual == "50015", "50015", actual


run_with_faults(check_repair)
