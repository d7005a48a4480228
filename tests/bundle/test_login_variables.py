"""The variables of an HPC login and its modules cost a partner no reuse, and an author no consent."""

import msgspec
import pytest
import xarray as xr

from recell.formats.trace import Observation, ObservationKind
from recell.tracing.environment.library_inputs import LibraryInputs
from recell.tracing.view import capture_view
from tests.bundle.test_assumed_inputs import share_notebook

MODULE_VARIABLES = {"HDF5_DIR": "/sw/hdf5", "HDF5_ROOT": "/sw/hdf5", "NETCDF_C_ROOT": "/sw/netcdf"}


def test_partner_without_the_modules_of_the_author_restores_netcdf_work(author, partner):
    xr.Dataset({"tas": ("time", [1, 2])}).to_netcdf(author.write_file("tas.nc", b""))
    author.environment |= MODULE_VARIABLES
    author.run(["import xarray as xr", "print(int(xr.load_dataset('tas.nc').tas.sum()))"])
    share_notebook(author, partner)
    result = partner.run()
    assert (result.executed, result.texts[-1]) == ([], "3\n")


def test_rasterio_reads_only_the_options_of_gdal(tmp_path):
    pytest.importorskip("rasterio")
    names = ["PROJECT", "ACCOUNT", "API_KEY", "GDAL_ROOT", "GDAL_CACHEMAX"]
    inputs = LibraryInputs(capture_view(str(tmp_path)))
    selected = inputs.select_read_variables(ObservationKind.BINARY_VARIABLES, "package rasterio", names)
    assert selected == {"GDAL_CACHEMAX"}


@pytest.mark.parametrize(
    ("subject", "name", "is_unchanged"),
    [("HDF5_*", "HDF5_DIR", True), ("HDF5_*", "HDF5_DRIVER", False), ("HDF5_* HDF5_DIR", "HDF5_DIR", False)],
)
def test_saved_digest_counts_only_if_the_library_may_read_the_variable(tmp_path, subject, name, is_unchanged):
    """Release 0.3.0 saved the digest of every variable with the prefix."""
    saved = Observation(ObservationKind.LIBRARY_VARIABLES, subject, msgspec.msgpack.encode({name: bytes(16)}))
    inputs = LibraryInputs(msgspec.structs.replace(capture_view(str(tmp_path)), environ={}))
    assert (inputs.get_present_state(saved) == saved.state) == is_unchanged
