"""`import --attach` says "The bundle is no longer needed", although the included inputs exist only in the bundle.

Trigger: the bundle has `--with-inputs`, and the partner imports it without `-o`, as for `load_checkpoint`. No message
mentions the inputs. Once the partner deletes the bundle, no command can produce them.
Cause, before the fix: `Importer._ingest_packs` (bundle/importer.py) and `Attachment.ingest_results` skip the input
packs, which only an `Extractor` reads.
Control: the import has `-o`.
"""

import os

from tests.support.scenarios.bundle_exchange import NAME, create_site, require_results, write_cells
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in, write_file

CONTENT = os.urandom(100_000)


def run_scenario(sites):
    author, partner = create_site(sites, "author"), create_site(sites, "partner")
    write_file(author.directory / "mask.bin", CONTENT)
    write_cells(author, ["print('RESULT', len(open('mask.bin', 'rb').read()))"])
    require_results(author)
    author.require_command("export", NAME, sites.root / "bundle", "--with-inputs")
    options = ["-o", partner.directory] if IS_CONTROL else []
    process = partner.run_command("import", sites.root / "bundle", "--attach", *options)
    paths = [*partner.directory.rglob("*"), *partner.home.rglob("*")]
    is_kept = any(path.is_file() and CONTENT[5000:5100] in path.read_bytes() for path in paths)
    is_reported = bool(process.returncode) or "input" in (process.stdout + process.stderr).lower()
    return "the input is kept, or a message names it", process.get_summary(), is_kept or is_reported


run_in(Sites, run_scenario)
