"""A plain `import` commits a corrupt bundle if the damage is in a pack of included inputs.

Trigger: one flipped bit in the input pack of a `--with-inputs` bundle. `import -o` exits with 2 after it has
committed and written the notebook. With `--no-output`, the import exits with 0.
Cause: bundle/importer.py, `Importer._ingest_packs`, skips PackKind.INPUT, and `import_bundle` extracts after the
commit.
Control: the flipped bit is in the pack of results.
"""

# cases: default --no-output

import json
import os
import sys

from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in, write_file, write_notebook


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    bundle, data = workspace.root / "bundle", os.urandom(300_000)
    write_file(author.directory / "input.bin", data)
    path = write_notebook(
        author.directory / "heat.ipynb", ["reversed_data = open('input.bin', 'rb').read()[::-1]"]
    )
    author.require_output(path, "--name", "lab/heat")
    author.require_command("export", "lab/heat", bundle, "--with-inputs")
    sample = (data[::-1] if is_control else data)[100_000:100_032]
    (pack_path,) = [item for item in bundle.glob("packs/*.pack") if sample in item.read_bytes()]
    content = bytearray(pack_path.read_bytes())
    content[content.index(sample)] ^= 1
    pack_path.write_bytes(content)
    process = partner.run_command("import", bundle, *([] if "--no-output" in sys.argv else ["-o", "heat"]))
    names = [
        item["name"] for item in json.loads(partner.require_command("list", "--json").stdout)["notebooks"]
    ]
    expected, actual = "exit status 2, notebooks []", f"exit status {process.returncode}, notebooks {names}"
    return expected, actual, actual == expected


run_in(Sites, run_scenario, IS_CONTROL)
