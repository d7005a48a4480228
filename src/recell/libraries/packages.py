"""What is known about the state of each installed package.

A package is audited once `python -m tests.audit PACKAGE` finds nothing unclassified in it. Its caches are
then in known_caches.py, and its native settings in setters.py or native_settings.py.
"""

# ruff: noqa: SIM905

import sys

# The shell and recell run these between cells, so their data changes all the time.
ENGINE_PACKAGES = frozenset(
    """
    IPython __main__ __mp_main__ _asyncio _distutils_hack _frozen_importlib _frozen_importlib_external
    asttokens asyncio blake3 comm cryptography cython_runtime debugpy distributed executing importlib
    ipykernel jedi jupyter_client jupyter_core lmdb matplotlib_inline msgspec parso pexpect prompt_toolkit
    ptyprocess pure_eval pygments recell stack_data tornado traitlets uvloop wcwidth zmq
    """.split()
)
# Importing one of these changes no behaviour of another package.
SELF_CONTAINED_PACKAGES = (
    sys.stdlib_module_names
    | ENGINE_PACKAGES
    | frozenset(
        """
        PIL _cffi_backend _cyutility _yaml attr attrs bottleneck certifi cftime charset_normalizer click
        cloudpickle contourpy cycler cytoolz dask dateutil defusedxml donfig fontTools fsspec google_crc32c
        h5netcdf h5py idna importlib_metadata jinja2 joblib kiwisolver locket lz4 markupsafe matplotlib
        mpl_toolkits msgpack narwhals netCDF4 numcodecs numexpr numpy packaging pandas partd platformdirs
        psutil pyarrow pylab pyparsing pytz scipy six sklearn sortedcontainers tblib threadpoolctl tlz toolz
        typing_extensions tzdata xarray yaml zarr zict zipp zstandard
        """.split()
    )
)
# These are slow to import too, so a restored cell's import may happen at any time before their first use.
DEFERRED_PACKAGES = frozenset(
    "cftime dask distributed h5py matplotlib netCDF4 numpy pandas scipy sklearn xarray zarr".split()
)
AUDITED_PACKAGES = SELF_CONTAINED_PACKAGES | frozenset(
    """
    _plotly_utils aiobotocore aiohttp astropy botocore cartopy cf_units cf_xarray cffi cmocean colorcet
    cramjam datashader eofs erfa esmpy fastparquet flox frozenlist geopandas geoviews gsw holoviews hvplot
    imageio ipywidgets jsonschema lazy_loader llvmlite lxml metpy mpmath multidict nbformat nc_time_axis
    networkx numba numbagg numpy_groupies openpyxl orjson panel param patsy pint pint_xarray plotly pooch
    propcache pydantic pydantic_core pykdtree pyogrio pyproj pyresample pyviz_comms regex regionmask requests
    rich rioxarray rpds s3fs seaborn shapely skimage sparse statsmodels sympy tqdm urllib3 wrapt xclim xesmf
    xskillscore yarl
    """.split()
)
# Their import lists each entry of `sys.path`, but only to find the installed distributions.
DISTRIBUTION_SCANNERS = frozenset({"pkg_resources", "setuptools"})
# These audited packages can read the variables of a caller, or replace a function until a block ends.
REFLECTIVE_PACKAGES = frozenset("bdb cgitb inspect pdb rich traceback unittest".split())


def is_audited(package: str) -> bool:
    return package in AUDITED_PACKAGES or package.startswith(("_cython_", "_sysconfigdata"))
