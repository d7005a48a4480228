"""`import -o` replaces a file that the partner created while the import ran, with no backup and no message.

Trigger: while the results are being copied, which takes up to an hour for a large bundle, the partner saves their own
`settings.py` and `mask.txt` in the output directory. The bundle has a module and an input of those names. The script's
server delays the packs until the files exist.
Cause (read from the code): `Extractor.__init__` (bundle/extraction.py) tests the paths when the import begins, and
`Extractor._write_file` calls `os.replace` after the commit without another test.
Control: the partner saves the files before the import, which refuses to start.
"""

import threading
import time

from tests.support.scenarios.bundle_exchange import (
    NAME,
    create_site,
    require_results,
    serve_bundle,
    write_cells,
    write_files,
)
from tests.support.scenarios.script import IS_CONTROL, require_condition
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in

SOURCES = ["import os, settings\nmask = open('mask.txt').read()", "field = os.urandom(4_000_000)"]
OWN_FILES = {"settings.py": "REGION = 'the partner'\n", "mask.txt": "the partner's mask"}
MIN_DATA_PACK_SIZE = 1_000_000
# Lets the import finish its checks, which overlap the transfer.
TRANSFER_DURATION = 8


def run_scenario(sites):
    author, partner = create_site(sites, "author"), create_site(sites, "partner")
    write_files(author, {"settings.py": "REGION = 'the author'\n", "mask.txt": "the author's mask"})
    write_cells(author, SOURCES)
    require_results(author)
    author.require_command("export", NAME, sites.root / "bundle", "--with-inputs")
    server, url = serve_bundle(sites.root / "bundle")
    is_transferring, is_released = threading.Event(), threading.Event()

    def delay_data_pack(handler):
        if handler.command == "GET" and len(server.objects.get(handler.path[1:], b"")) > MIN_DATA_PACK_SIZE:
            is_transferring.set()
            is_released.wait(60)

    if IS_CONTROL:
        write_files(partner, OWN_FILES)
    else:
        server.intercept_request = delay_data_pack
    process = partner.start_process(*partner.recell_command, "import", url, "-o", partner.directory)
    if not IS_CONTROL:
        require_condition(is_transferring.wait(60), "The import requested no data pack")
        time.sleep(TRANSFER_DURATION)
        write_files(partner, OWN_FILES)
        is_released.set()
    partner.wait_for_process(process)
    return OWN_FILES, {name: partner.read_file(name) for name in OWN_FILES}


run_in(Sites, run_scenario)
