"""`delete` and `gc` remove content of an unfinished export, and the resumed export silently omits it.

Trigger: a cell writes an intermediate only if it is absent, and the notebook has run twice. The export is killed
while it writes packs. The author runs `delete` (with `--prune`, `prune --keep 1`) and `gc`, and repeats the export.
Cause: bundle/inputs.py, `find_earlier_outputs`, takes the file from earlier runs in the notebook's log, but
`Exporter.pin_run` pins only the last checkpoint. `BundleWriter.finish_bundle` then also deletes the packs of that
file which the first attempt had written.
Control: the export is killed and resumed with only `gc` in between.
"""

import json
import sys
import time

from harness import SetupError, run_check, write_notebook

FILE_SIZE = 80_000_000
SOURCES = [
    "import os\n"
    "if not os.path.exists('ensemble.bin'):\n"
    "    with open('ensemble.bin', 'wb') as file:\n"
    f"        file.write(os.urandom({FILE_SIZE}))\n"
    "    del file",
    "print(open('ensemble.bin', 'rb').read(8).hex())",
]


def interrupt_export(site, bundle):
    """Kill the export once it has written a pack. Return whether it is unfinished."""
    process, deadline = site.start_command("export", "lab/heat", bundle), time.monotonic() + 120
    while not any(bundle.glob("packs/*.pack")) and process.poll() is None and time.monotonic() < deadline:
        time.sleep(0.001)
    process.kill()
    process.communicate()
    return bool(json.loads(site.require_command("export", "--list", "--json").stdout)["exports"])


def run_scenario(workspace, is_control):
    author, partner = workspace.start_site("author"), workspace.start_site("partner")
    path = write_notebook(author.directory / "heat.ipynb", SOURCES)
    for _ in range(2):
        author.require_output(path, "--name", "lab/heat")
    bundles = (workspace.root / f"bundle-{index}" for index in range(3))
    if not (bundle := next((item for item in bundles if interrupt_export(author, item)), None)):
        raise SetupError("each export finished before it was killed")
    if not is_control:
        author.require_command(*(["prune", "--keep", 1] if "--prune" in sys.argv else ["delete"]), "lab/heat")
    author.require_command("gc", "--keep-unused", "0s")
    report = json.loads(author.require_command("export", "lab/heat", bundle, "--json").stdout)
    partner.require_command("import", bundle, "-o", partner.directory)
    partner.require_output(partner.directory / "heat.ipynb")
    copy_path = partner.directory / "ensemble.bin"
    has_file = copy_path.exists() and copy_path.read_bytes() == (author.directory / "ensemble.bin").read_bytes()
    return (
        f"the partner has ensemble.bin of {FILE_SIZE} bytes",
        f"the partner {'has' if has_file else 'lacks'} it; bundle of {report['bytes']} bytes, "
        f"warnings {report['warnings']}",
        has_file,
    )


run_check(run_scenario)
