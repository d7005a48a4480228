"""Runs one notebook for two users at the same time, so that both execute the same cell."""

from tests.support.scenarios.script import require_condition, require_within
from tests.support.scenarios.workspace import dedent_sources, write_notebook

# `compute_slowly()` stands for a long computation. It returns once `race_users` releases its caller.
WAIT_SOURCE = """
import os, time

def compute_slowly():
    try:
        os.mkdir({gate!r} + "/first")
        awaited_name = "release-first"
    except FileExistsError:
        os.makedirs({gate!r} + "/second", exist_ok=True)
        awaited_name = "release-second"
    for _ in range(2000):
        if os.path.exists({gate!r} + "/" + awaited_name):
            break
        time.sleep(0.05)
"""


def race_users(workspace, sources, is_concurrent):
    """Return the results of alice, who finishes first, and of bob. Each has an own directory."""
    gate = workspace.ignored_directory
    sources = dedent_sources([WAIT_SOURCE.format(gate=str(gate)), *sources])
    for user in ("alice", "bob"):
        write_notebook(workspace.root / user / "analysis.ipynb", sources)
    alice = start_run(workspace, "alice")
    require_within((gate / "first").exists, 100)
    if is_concurrent:
        bob = start_run(workspace, "bob")
        require_within((gate / "second").exists, 100)
    (gate / "release-first").touch()
    alice_result = workspace.wait_for_process(alice)
    require_condition(not alice_result.returncode, f"the first run failed: {alice_result.stderr}")
    (gate / "release-second").touch()
    return alice_result, workspace.wait_for_process(bob if is_concurrent else start_run(workspace, "bob"))


def start_run(workspace, user):
    return workspace.start_process(
        "recell", "run", "analysis.ipynb", "--name", user, cwd=workspace.root / user
    )
