"""`import --attach` commits a damaged bundle, and work that needs the damaged result fails instead of recomputing it.

Trigger: one byte is flipped in each large pack. The partner attaches the bundle and edits the last cell.
Cause: bundle/importer.py `Importer._try_commit` commits before `Attachment.ingest_results` (bundle/attachment.py)
has read   the packs, and a read of an attached result that cannot be ingested is an error, not a miss. A refused
import is right too.
--control leaves the bundle intact.
"""

import time

from harness import IS_CONTROL, Run, SetupError, run_scenario

CELLS = [
    "import random, zlib, recell",
    "blocks = recell.task(lambda seed: random.Random(seed).randbytes(2**23)).map(range(8))",
]
EDIT = [*CELLS, "print(sum(map(zlib.crc32, blocks.result())))"]
PARTNER = {"RECELL_HOME": "{root}/partner"}


def get_results(site):
    expected = site.require_run(Run(EDIT), uses_recell=False).output
    site.require_run(Run(CELLS))
    site.require_command("recell", "export", "analysis", site.root / "bundle")
    if not (packs := [path for path in (site.root / "bundle/packs").iterdir() if path.stat().st_size > 2**22]):
        raise SetupError("the bundle has no pack of over 4 MiB")
    for path in [] if IS_CONTROL else packs:
        data = bytearray(path.read_bytes())
        data[len(data) // 3] ^= 1
        path.write_bytes(data)
    site.cleanup.callback(site.run_command, "recell", "cluster", "down", **PARTNER)
    process = site.run_command("recell", "import", site.root / "bundle", "-o", "copy", "--attach", **PARTNER)
    print("import:", process.returncode, process.stdout, process.stderr)
    if process.returncode and not IS_CONTROL:
        return "not committed", "committed" if "analysis" in site.require_command(
            "recell", "list", **PARTNER
        ) else "not committed"
    print("import --wait:", site.run_command("recell", "import", "--wait", **PARTNER).stderr[-300:])
    start_time = time.monotonic()
    result = site.execute_run(Run(EDIT, PARTNER, "copy"))
    print(f"{result.log[-1500:]}\nThe run took {time.monotonic() - start_time:.0f} s")
    return expected, result.format_answer()


run_scenario(get_results)
