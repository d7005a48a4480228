"""`export --since` succeeds but writes a bundle that no cluster can import.

Trigger: the base was exported `--with-inputs`. The new run saves content equal to one of those inputs, here by
`shutil.copy` into `results/`. The partner has imported the base, and is told to import it first.
Cause: bundle/exporter.py, `Exporter.export_run`, omits every blob that `base.confirm_blobs` finds, including those
of INPUT packs, which `Importer._ingest_packs` never stores.
Control: the base has no inputs.
"""

import os

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in, write_file, write_notebook

SOURCES = ["import os, shutil\nprint(len(open('mask.bin', 'rb').read()))"]
NEW_SOURCE = "os.makedirs('results', exist_ok=True)\nshutil.copy('mask.bin', 'results/mask.bin');"


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    base, update = workspace.root / "base", workspace.root / "update"
    write_file(author.directory / "mask.bin", os.urandom(200_000))
    author.require_output(write_notebook(author.directory / "heat.ipynb", SOURCES), "--name", "lab/heat")
    author.require_command("export", "lab/heat", base, *([] if is_control else ["--with-inputs"]))
    path = write_notebook(author.directory / "heat.ipynb", [*SOURCES, NEW_SOURCE])
    author.require_output(path, "--name", "lab/heat")
    author.require_command("export", "lab/heat", update, "--since", base)
    partner.require_command("import", base, "-o", "first")
    process = partner.run_command("import", update, "-o", "second")
    detail = process.stderr.strip()[:160] if process.returncode else ""
    return "exit status 0", f"exit status {process.returncode} {detail}", process.returncode == 0


run_in(Sites, run_scenario, IS_CONTROL)
