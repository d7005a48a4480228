"""Exporting again onto a damaged bundle reports success and leaves it corrupt.

Trigger: a bit of a data pack flips at the destination. `inspect --verify` reports it, and the author repeats the
export command. An author who then deletes the notebook has lost the data.
Cause: bundle/packs.py, `recover_pack`, accepts an existing pack by its name, size and footer only.
Control: the damaged pack is truncated instead, which the repeated export repairs.
"""

from tests.support.scenarios.script import IS_CONTROL, SetupError
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in, write_notebook


def run_scenario(workspace, is_control):
    author, bundle = workspace.start_site("author"), workspace.root / "bundle"
    path = write_notebook(author.directory / "heat.ipynb", ["import os\nsample = os.urandom(2_000_000)"])
    author.require_output(path, "--name", "lab/heat")
    author.require_command("export", "lab/heat", bundle)
    pack_path = max(bundle.glob("packs/*.pack"), key=lambda item: item.stat().st_size)
    content = bytearray(pack_path.read_bytes())
    content[len(content) // 3] ^= 1
    pack_path.write_bytes(content[:-1] if is_control else content)
    if author.run_command("inspect", "--verify", bundle).returncode != 2:
        raise SetupError("inspect --verify did not report the damage")
    export = author.run_command("export", "lab/heat", bundle)
    inspection = author.run_command("inspect", "--verify", bundle)
    return (
        "the second export fails, or the bundle verifies",
        f"export exit status {export.returncode}, inspect --verify exit status {inspection.returncode}",
        export.returncode != 0 or inspection.returncode == 0,
    )


run_in(Sites, run_scenario, IS_CONTROL)
