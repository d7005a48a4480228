"""`--exclude-variable` reports a Dask-backed variable as excluded, but the partner can print all of its values.

Trigger: the excluded variable is lazy, and a later cell computes only its mean. recell saves the variable's blocks
then (docs/dask.md, "What is saved"). The partner, who has no input file, edits the last cell to print the variable.
Cause (read from the code): `Exclusions._remove_tasks` (bundle/exclusions.py) drops the tasks of the cell that assigns
the variable, which has none. The blocks are in the task tree of the cell that first computed them.
Control: the variable is loaded into memory by the cell that assigns it.
"""

# requires: dask xarray

from tests.support.scenarios.bundle_exchange import (
    FILE_NAME,
    NAME,
    create_site,
    edit_cells,
    require_results,
    transfer_bundle,
    write_cells,
    write_files,
)
from tests.support.scenarios.script import IS_CONTROL, require_condition
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in

SECRET_VALUE = "73914628"
SOURCES = [
    "import dask, dask.array, numpy, xarray",
    f"""
    def read_records(path):
        return numpy.loadtxt(path, dtype='int64')

    patients = xarray.DataArray(
        dask.array.concatenate(
            [dask.array.from_delayed(dask.delayed(read_records)(f'records/{{year}}.txt'), (3,), 'int64') for year in (1990, 1991)]
        )
    ){".compute()" if IS_CONTROL else ""}
    """,
    "print('RESULT', float(patients.mean()))",
]


def run_scenario(sites):
    author, partner = create_site(sites, "author"), create_site(sites, "partner")
    write_files(author, {"records/1990.txt": f"11 {SECRET_VALUE} 13", "records/1991.txt": "21 22 23"})
    write_cells(author, SOURCES)
    require_results(author)
    export = transfer_bundle(author, partner, "--exclude-variable", "patients")
    require_condition("patients" in export.stdout, "The export does not list the excluded variable")
    edit_cells(partner, "float(patients.mean())", "patients.values.tolist()")
    output = partner.run_command("run", FILE_NAME, "--name", NAME).stdout.strip()
    return f"no output with {SECRET_VALUE}", output[-200:], SECRET_VALUE not in output


run_in(Sites, run_scenario)
