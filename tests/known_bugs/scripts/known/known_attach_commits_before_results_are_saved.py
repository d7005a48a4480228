"""`import --attach` lists a pending checkpoint whose results are not in the cluster, so it is lost with the bundle.

Trigger: the bundle's directory goes away right after the command has succeeded, as when a disk is unmounted.
Cause: the command returns, and `list` shows the run as pending, before `Attachment.ingest_results` has copied them.
A checkpoint that is not listed yet is right too.
--control waits for `recell import --wait` first.
"""

import sys

from harness import IS_CONTROL, Run, run_scenario

CELLS = [
    "import random, recell",
    "blocks = recell.task(lambda seed: random.Random(seed).randbytes(2**23)).map(range(40))",
]
READER = "import recell; print(sum(map(len, recell.load_checkpoint('analysis')['blocks'].result())))"
PARTNER = {"RECELL_HOME": "{root}/partner"}


def get_results(site):
    site.require_run(Run(CELLS))
    site.require_command("recell", "export", "analysis", site.root / "bundle")
    site.cleanup.callback(site.run_command, "recell", "cluster", "down", **PARTNER)
    print(site.require_command("recell", "import", site.root / "bundle", "--attach", **PARTNER))
    if IS_CONTROL:
        site.require_command("recell", "import", "--wait", **PARTNER)
    (site.root / "bundle").rename(site.root / "unmounted")
    print(listing := site.require_command("recell", "list", **PARTNER))
    if "analysis" not in listing and not IS_CONTROL:
        return "not committed", "not committed"
    process = site.run_command(sys.executable, "-c", READER, **PARTNER)
    return str(40 * 2**23), (process.stdout or process.stderr).strip().splitlines()[-1]


run_scenario(get_results)
