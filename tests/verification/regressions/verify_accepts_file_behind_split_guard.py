"""`verify` accepts an outdated intermediate file if the test for it and the write are in different cells.

Promise: docs/verify.md, "An intermediate file that a cell wrote because it was absent is hidden, so the cell computes
  it again."
Trigger: one cell sets `is_cached = os.path.exists(path)`, and the next writes the file `if not is_cached`. The
  threshold from which the file is computed is then edited.
Effect: the run prints the old value without the notice for an outdated file, and `verify` exits with 0.
Cause: a file counts as guarded only if the cell that wrote it also observed its absence, so `verify` does not hide it.
--control tests and writes in one cell.
"""

from tests.support.scenarios.deployment import Deployment
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import IS_CONTROL, SetupError
from tests.support.scenarios.workspace import run_in, write_notebook

GUARD_SOURCES = [
    "is_cached = os.path.exists('mask.txt')",
    "if not is_cached:\n    pathlib.Path('mask.txt').write_text(str(threshold))",
]


def check_verification(cluster):
    cluster.start_cluster("--stores", 1, "--workers", 1)
    guard_sources = ["\n".join(GUARD_SOURCES)] if IS_CONTROL else GUARD_SOURCES
    for threshold in (30, 30, 32):
        sources = [
            f"import os, pathlib\nthreshold = {threshold}",
            *guard_sources,
            "print(open('mask.txt').read())",
        ]
        write_notebook(cluster.notebook_directory / "analysis.ipynb", sources)
        output = get_last_line(cluster.require_command("run", "analysis.ipynb"))
    result = cluster.run_command("verify", "analysis.ipynb")
    if "verified" not in result.stdout:
        raise SetupError(f"verify exited with {result.returncode}: {result.stderr}")
    return f"output {output}, verify {int(output != '32')}", f"output {output}, verify {result.returncode}"


run_in(Deployment, check_verification)
