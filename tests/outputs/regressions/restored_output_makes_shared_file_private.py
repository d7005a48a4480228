"""Reused work takes the group's and others' permissions from an existing output, which a fresh run leaves.

Promise: for an existing file that work rewrites without `chmod`, the owner, group, mode and ACL "stay as they
are" (docs/outputs.md, "Permissions").

Trigger: the output had mode 0600 when a cell rewrote it. The user then shares it with `chmod 644`, edits the
threshold, and undoes the edit. The restored cell sets 0600 again, with no notice, so colleagues and web
servers lose access. It does the same to another user's file in a copy of the project.

Cause: `adjust_mode` applied the mode that the file had when it was saved, although the work had not set it.

Control: the output had mode 0644 from the start.
"""

import stat

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import Workspace, run_in, write_file, write_notebook


def run_analysis(workspace, threshold):
    cells = ["import pathlib", f"size = pathlib.Path('result.txt').write_text('threshold {threshold}')"]
    write_notebook(workspace.directory / "analysis.ipynb", cells)
    workspace.require_command("run", "analysis.ipynb")


def check_mode(workspace):
    path = write_file(workspace.directory / "result.txt", "")
    path.chmod(0o644 if IS_CONTROL else 0o600)
    run_analysis(workspace, 1)
    path.chmod(0o644)
    run_analysis(workspace, 2)
    run_analysis(workspace, 1)
    return oct(0o644), oct(stat.S_IMODE(path.stat().st_mode))


if __name__ == "__main__":
    run_in(Workspace, check_mode)
