"""A colleague's `invalidate` silently removes all task results from an export that is in progress.

Trigger: an export is killed while it writes packs. A colleague invalidates an equal cell of another notebook. The
resumed export exits with 0 and no warning. The partner restores the author's cell, and an edit that calls the same
tasks gets other values, so one run mixes two results of each task. An export begun after `invalidate` uses the
same code.
Cause: `Selection._find_entries` takes task entries from the present index instead of the pinned checkpoint, and
drops the absent ones without counting them. The cell that used them is still exported as reusable.
Control: the colleague invalidates after the export.
"""

# requires: faults

import json
import os
import signal

from tests.support.scenarios.faults import Cluster, delay_requests, release_requests, run_with_faults
from tests.support.scenarios.script import require_condition, wait_until
from tests.support.scenarios.workspace import write_notebook

SOURCES = [
    "import os, recell\n@recell.task\ndef sample_member(index):\n    return os.urandom(100_000)",
    "prefixes = [value[:8] for value in sample_member.map(range(4)).result()]",
]
EDIT = "print(prefixes == [value[:8] for value in sample_member.map(range(4)).result()])"


def check_export(root, is_control):
    author = Cluster(root).start_cluster()
    for name in ("author", "colleague"):
        author.require_command("run", write_notebook(root / name / "n.ipynb", SOURCES), "--name", name)
    bundle = root / "bundle"
    # The packet filter only keeps the first attempt from finishing before it is killed.
    delay_requests("bundle.export_pack")
    client = author.start_client("recell", "export", "author", bundle)
    require_condition(
        wait_until(lambda: list(bundle.glob("*/*.pack")), 30, 0.005), "the export did not start"
    )
    os.killpg(client.pid, signal.SIGKILL)
    release_requests()
    commands = [("invalidate", "colleague", "--cell", 2), ("export", "author", bundle, "--json")]
    outputs = {
        command[0]: author.require_command(*command) for command in commands[:: -1 if is_control else 1]
    }
    report = json.loads(outputs["export"])
    print(f"task_count: {report['task_count']}, warnings: {report['warnings']}")
    partner = Cluster(root, "partner", options=["--stores", 1, "--workers", 1]).start_cluster()
    partner.require_command("import", bundle, "--name", "copy")
    path = write_notebook(root / "copy" / "n.ipynb", [*SOURCES, EDIT])
    actual = partner.require_command("run", path, "--name", "copy").strip()
    return actual == "True", "True", actual


run_with_faults(check_export)
