"""A run under an import commits after `gc` removed that import, and the notebook can no longer run.

Trigger: a user runs an imported notebook under a new name, without the author's input files. During its first
cell, the imported name is deleted (or pruned after an update), and a `gc` with default options runs. The run
succeeds and commits. The next, unchanged run executes the author's cell and fails on the absent input.
Cause: `remove_expired_records` (cluster/gc/roots.py) drops an ImportRecord that no committed run uses, whatever
sessions are open, and `_commit_checkpoint` accepts a namespace without a record. The assumed inputs are gone.
Control: `delete` and `gc` follow the run.
"""

import json

from harness import Cluster, get_last_line, require_condition, run_scenario, wait_until, write_notebook

LONG_CELL = """import os, time
open({directory!r} + '/started', 'w').close()
while not os.path.exists({directory!r} + '/continue'):
    time.sleep(0.05)"""


def check_import(root, is_control):
    author, partner = (Cluster(root, name, options=["--stores", 1, "--workers", 1]).start_cluster() for name in "ab")
    path = write_notebook(root / "author" / "n.ipynb", ["pass", "value = open('input.txt').read()", "print(value)"])
    (path.parent / "input.txt").write_text("author")
    author.require_command("run", path, "--name", "analysis")
    author.require_command("export", "analysis", root / "bundle")
    partner.require_command("import", root / "bundle", "-o", root / "partner")
    path, directory = root / "partner" / "n.ipynb", partner.ignored_directory
    document = json.loads(path.read_text())
    document["cells"][0]["source"] = LONG_CELL.format(directory=str(directory))
    path.write_text(json.dumps(document))

    def delete_import():
        partner.require_command("delete", "analysis")
        partner.require_command("gc")

    client = partner.start_client("recell", "run", path, "--name", "own")
    require_condition(wait_until((directory / "started").exists, 60), "the first cell did not start")
    if not is_control:
        delete_import()
    (directory / "continue").touch()
    result = partner.finish_client(client)
    if result.returncode:
        return True, "author, or a refused commit", get_last_line(result)
    if is_control:
        delete_import()
    result = partner.run_command("run", path, "--name", "own")
    print(result.stderr)
    return get_last_line(result) == "author", "author", get_last_line(result)


run_scenario(check_import)
