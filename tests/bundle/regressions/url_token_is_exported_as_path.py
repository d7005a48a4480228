"""A bundle holds, in plain text, a URL's token that the notebook took from an environment variable.

Trigger: the cell passes the URL to a library that first tests whether it is a local path: `xarray.open_dataset`, or with
`--numpy`, `numpy.loadtxt`. With `--guard`, the notebook itself calls `os.path.exists` on it.
Cause, before the fix: that test is recorded as a probe of
`./http:/server/TOKEN/...`, and numpy also stores its download under such a path. Sealing and `PrivateUrls.redact_observations` (bundle/private_urls.py) handle only
observations of the kind URL, so the store and the bundle have this subject as it is.
Control: the cell reads the URL with fsspec.
"""

# cases: default --numpy --guard
# requires: xarray netCDF4 aiohttp

from tests.support.scenarios.bundle_exchange import (
    NAME,
    create_site,
    get_case,
    read_bundle,
    require_results,
    write_cells,
)
from tests.support.scenarios.object_server import ObjectServer
from tests.support.scenarios.script import IS_CONTROL, require_equal
from tests.support.scenarios.sites import Sites
from tests.support.scenarios.workspace import run_in

TOKEN = "zq8Xk2LmP0vB7nRt5Yw3Hd6S"
FSSPEC_READ = "float(fsspec.filesystem('http').cat(f'{base_url}/tas.txt'))"
CASES = {
    "default": "float(xarray.open_dataset(f'{base_url}/tas.nc#mode=bytes').tas.sum())",
    "--numpy": "float(numpy.loadtxt(f'{base_url}/tas.txt'))",
    "--guard": f"0.0 if os.path.exists(f'{{base_url}}/tas.txt') else {FSSPEC_READ}",
}


def run_scenario(sites):
    author, data_path = create_site(sites, "author"), sites.root / "tas.nc"
    author.get_python_output(
        "-c", f"import xarray; xarray.Dataset(dict(tas=('x', [1.0, 2.0]))).to_netcdf('{data_path}')"
    )
    server = ObjectServer({f"{TOKEN}/tas.nc": data_path.read_bytes(), f"{TOKEN}/tas.txt": b"3"})
    author.environment["ARCHIVE_TOKEN"] = TOKEN
    source = f"""
        def read_total():
            base_url = '{server.url}/' + os.environ['ARCHIVE_TOKEN']
            return {FSSPEC_READ if IS_CONTROL else get_case(CASES)}

        print('RESULT', read_total())
    """
    write_cells(author, ["import os, fsspec, numpy, xarray", source])
    require_equal(require_results(author), ["3.0"], "the author's result")
    author.require_command("export", NAME, sites.root / "bundle", "--allow-env", "ARCHIVE_TOKEN")
    content = read_bundle(sites.root / "bundle")
    index = content.find(TOKEN.encode())
    return b"", content[index - 30 : index + 40] if index >= 0 else b""


run_in(Sites, run_scenario)
