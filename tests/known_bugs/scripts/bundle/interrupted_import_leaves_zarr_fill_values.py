"""After an interrupted `import -o`, the partner's edit silently reads the missing chunks of a Zarr input as zeros.

Trigger: the bundle has `--with-inputs`, and the author's run read only the first chunk. The import is killed while it
writes the inputs. The checkpoint is committed and the notebook is written, so an unedited run succeeds. An edit that
reads the whole array gets fill values, exits with 0 and is saved.
Cause (read from the code): `Importer.import_bundle` (bundle/importer.py) extracts after the commit, the notebook first.
The unread chunks are in `ImportDetails.input_files` only. They are no assumed inputs, so `_InputPaths._is_complete`
(tracing/observations/assumptions.py) does not require them, and being included they have no unused shapes.
Control: the import is not interrupted.
"""

# requires: zarr

import threading

from tests.support.scenarios.bundle_exchange import (
    FILE_NAME,
    NAME,
    compare_partner_run,
    create_site,
    edit_cells,
    require_results,
    run_reference,
    serve_bundle,
    write_cells,
)
from tests.support.scenarios.processes import kill_process_group
from tests.support.scenarios.script import IS_CONTROL, wait_until
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in

# The first chunk is constant. The server delays the others, which are random and therefore large.
MIN_RANDOM_CHUNK_SIZE = 20_000
CREATION = """
import numpy, zarr
values = numpy.random.default_rng(0).integers(1, 2**30, (8, 20_000))
values[0] = 1
zarr.create_array('tas.zarr', data=values, chunks=(1, 20_000))
"""
SOURCES = [
    "import zarr",
    "year_count = 1\nprint('RESULT', zarr.open_array('tas.zarr', mode='r')[:year_count].sum())",
]


def run_scenario(sites):
    author, partner = create_site(sites, "author"), create_site(sites, "partner")
    author.get_python_output("-c", CREATION)
    write_cells(author, SOURCES)
    require_results(author)
    author.require_command("export", NAME, sites.root / "bundle", "--with-inputs")
    server, url = serve_bundle(sites.root / "bundle")
    is_released = threading.Event()

    def delay_extraction(handler):
        first, _, last = handler.headers.get("Range", "bytes=0-0").removeprefix("bytes=").partition("-")
        is_chunk = ".pack" in handler.path and int(last) - int(first) > MIN_RANDOM_CHUNK_SIZE
        if not IS_CONTROL and is_chunk and any(partner.directory.iterdir()):
            is_released.wait(90)

    server.intercept_request = delay_extraction
    process = partner.start_process(*partner.recell_command, "import", url, "-o", partner.directory)
    if IS_CONTROL:
        partner.wait_for_process(process)
    else:
        paths = [partner.directory / name for name in (FILE_NAME, "tas.zarr/zarr.json", "tas.zarr/c/0/0")]
        wait_until(lambda: all(path.exists() for path in paths) or process.poll() is not None, 60)
        kill_process_group(process)
    is_released.set()
    if not (partner.directory / FILE_NAME).exists():
        return "no notebook to run", "no notebook to run"
    edit_cells(partner, "year_count = 1", "year_count = 8")
    return compare_partner_run(partner, run_reference(author, partner))


run_in(Sites, run_scenario)
