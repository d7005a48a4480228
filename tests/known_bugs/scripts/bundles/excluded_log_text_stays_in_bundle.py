"""`--exclude-file run.log` ships the lines that cells logged to that file.

Trigger: `logging.basicConfig(filename='run.log')` in one cell, and `logging.info(...)` in the next. The script
searches the bundle's decompressed blobs with recell's bundle reader.
Cause: bundle/exclusions.py, `Exclusions.rewrite_checkpoint`, does not filter `CellRecord.logged_texts`.
Control: the cell writes `run.log` with `open`.
"""

import asyncio

from harness import run_check, write_file, write_notebook
from recell.bundle.packs import list_records, read_records
from recell.bundle.reader import BundleReader
from recell.formats.blob import decode_blob

SECRET = b"patient-0999,confidential"


def iterate_blob_bodies(bundle):
    reader = BundleReader(str(bundle))
    for pack in asyncio.run(reader.list_packs()):
        for blob in read_records(reader.location, pack.footer.name, list_records(reader.location, pack.footer)):
            yield bytes(decode_blob(blob).body)


def run_scenario(workspace, is_control):
    site, bundle = workspace.start_site("author"), workspace.root / "bundle"
    write_file(site.directory / "private.csv", SECRET)
    sources = (
        ["open('run.log', 'w').write(open('private.csv').read());"]
        if is_control
        else [
            "import logging\nlogging.basicConfig(filename='run.log', level=logging.INFO)",
            "logging.info('rejected record %s', open('private.csv').read())",
        ]
    )
    site.require_output(write_notebook(site.directory / "study.ipynb", sources), "--name", "lab/study")
    site.require_command("export", "lab/study", bundle, "--exclude-file", "run.log")
    match_count = sum(SECRET in body for body in iterate_blob_bodies(bundle))
    return "0 blobs hold the logged line", f"{match_count} blobs hold the logged line", match_count == 0


run_check(run_scenario)
