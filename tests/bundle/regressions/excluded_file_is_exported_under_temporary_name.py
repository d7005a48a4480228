"""A bundle holds an excluded file under the temporary name from which the cell renamed it.

Trigger: the usual atomic write. A task writes `part.tmp`, and the same cell renames it to `patients.csv`. With `--zarr`,
`to_zarr` of a Dask array writes a temporary store, which the cell renames. No file of the temporary name exists after
the cell. The export's only warning says, wrongly, that no bundle holds `part.tmp`. A cell without tasks does not
have this fault.
Cause, before the fix: the cell's effects keep the task's write with
its content, followed by a deletion. `Exclusions._keep_file` (bundle/exclusions.py) matches paths only.
Control: the task writes the final name.
"""

# cases: default --zarr
# requires: dask zarr

from tests.support.scenarios.bundle_exchange import (
    NAME,
    create_site,
    get_case,
    read_bundle,
    require_results,
    write_cells,
    write_files,
)
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in

SECRET = "qzjxkvwp73914628Tb5n"
# The final name, and the statements that write PATH.
CASES = {
    "default": (
        "patients.csv",
        "@recell.task\ndef convert(path):\n    with open(path, 'w') as file:\n        file.write(open('raw.txt').read() * 20)\n"
        "convert.submit(PATH).result()",
    ),
    "--zarr": (
        "patients.zarr",
        "import dask.array, numpy\n"
        "dask.array.from_array(numpy.tile(numpy.fromfile('raw.txt', 'u1'), 20)).to_zarr(PATH, compressors=None)",
    ),
}


def run_scenario(sites):
    author, (name, writer) = create_site(sites, "author"), get_case(CASES)
    write_files(author, {"raw.txt": SECRET})
    source = writer.replace("PATH", repr(name if IS_CONTROL else "part.tmp"))
    write_cells(
        author,
        ["import os, recell", f"{source};" if IS_CONTROL else f"{source}\nos.rename('part.tmp', {name!r})"],
    )
    require_results(author)
    author.require_command("export", NAME, sites.root / "bundle", "--exclude-file", name)
    return "absent", "present" if SECRET.encode() in read_bundle(sites.root / "bundle") else "absent"


run_in(Sites, run_scenario)
