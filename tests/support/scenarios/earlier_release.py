"""Gives a cluster of this release a checkpoint that release 0.2.0 committed.

If OLD_RELEASE_BIN is the bin directory of an environment with 0.2.0 (commit 8bcbccd), the cluster is
upgraded as CHANGELOG.md says, and `--write-fixture` also saves the bundle of 0.2.0. Otherwise the cluster
imports that bundle.
"""

import os
import sys
import tarfile
from pathlib import Path

from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import write_notebook

FIXTURE_DIRECTORY = Path(__file__).parents[2] / "compatibility" / "regressions"


def commit_old_checkpoint(cluster, name, cells):
    """Start the cluster, and return the last line of output. `--control` uses only this release."""
    fixture_path, directory = FIXTURE_DIRECTORY / f"{name}-0.2.0.tar.xz", cluster.root / "fixture"
    new_environment, old_bin = cluster.environment, os.environ.get("OLD_RELEASE_BIN")
    if old_bin and not IS_CONTROL:
        cluster.environment = new_environment | {"PATH": os.pathsep.join([old_bin, new_environment["PATH"]])}
    cluster.start_cluster("--stores", 2, "--workers", 1)
    if not (old_bin or IS_CONTROL):
        with tarfile.open(fixture_path) as archive:
            archive.extractall(directory)
        cluster.require_command("import", directory / "bundle", "--name", name)
        return (directory / "output.txt").read_text()
    write_notebook(cluster.notebook_directory / f"{name}.ipynb", cells)
    output = get_last_line(cluster.require_command("run", f"{name}.ipynb", "--name", name))
    if "--write-fixture" in sys.argv:
        cluster.require_command("export", name, directory / "bundle")
        (directory / "output.txt").write_text(output)
        with tarfile.open(fixture_path, "w:xz") as archive:
            archive.add(directory, ".")
    cluster.require_command("cluster", "backup", cluster.root / "backup.json")
    cluster.require_command("cluster", "down")
    cluster.environment = new_environment
    cluster.start_cluster()
    return output


def continue_checkpoint(cluster, name, cells):
    """Edit the last cell, run it with `--from-cell`, and return the last line of its output or error."""
    write_notebook(
        cluster.notebook_directory / f"{name}.ipynb", [*cells[:-1], f"{cells[-1]}\nis_edited = True"]
    )
    result = cluster.run_command("run", f"{name}.ipynb", "--name", name, "--from-cell", len(cells))
    print(result.stderr)
    return get_last_line(result)
