"""What is known about the state of each installed package.

All data of a package is state, unless the package is audited. The private data of an audited package is
caches, apart from `PRIVATE_SETTINGS`, and its native code has no state besides that in native_settings.py.
"""

# ruff: noqa: SIM905

import sys

# The shell and recell run these between cells, so their data changes all the time.
ENGINE_PACKAGES = frozenset(
    """
    IPython __main__ __mp_main__ _distutils_hack _frozen_importlib _frozen_importlib_external asttokens
    asyncio blake3 comm cryptography cython_runtime debugpy distributed executing importlib ipykernel jedi
    jupyter_client jupyter_core lmdb matplotlib_inline msgspec parso pexpect prompt_toolkit ptyprocess
    pure_eval pygments recell stack_data tornado traitlets uvloop wcwidth zmq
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
    mpl_toolkits msgpack narwhals netCDF4 numcodecs numexpr numpy packaging pandas partd platformdirs psutil
    pyarrow pylab pyparsing pytz scipy six sklearn sortedcontainers tblib threadpoolctl tlz toolz
    typing_extensions tzdata xarray yaml zarr zict zipp zstandard
    """.split()
    )
)
AUDITED_PACKAGES = SELF_CONTAINED_PACKAGES | frozenset(
    """
    aiobotocore aiohttp botocore cartopy cf_xarray cffi cmocean flox frozenlist geopandas gsw ipywidgets
    llvmlite metpy multidict nc_time_axis networkx numba numbagg openpyxl patsy pint propcache pydantic
    pydantic_core pyogrio pyproj rasterio requests rich rioxarray rpds s3fs seaborn shapely statsmodels tqdm
    urllib3 wrapt xclim yarl
    """.split()
)
# The private data, instances and inner containers of audited packages that users configure.
PRIVATE_SETTINGS = frozenset(
    """
    calendar:c decimal:DefaultContext gettext:_current_domain gettext:_localedirs logging:_levelToName
    logging:_logRecordFactory logging:_loggerClass logging:_nameToLevel shutil:_ARCHIVE_FORMATS
    shutil:_UNPACK_FORMATS xml.etree.ElementTree:_namespace_map
    dask.array.chunk_types:_HANDLED_CHUNK_TYPES h5py._hl.files:_drivers joblib.compressor:_COMPRESSORS
    matplotlib.cm:_colormaps matplotlib.colors:_color_sequences matplotlib.projections:projection_registry
    matplotlib.scale:_scale_mapping numpy.ma.core:masked_print_option pandas.core.dtypes.base:_registry
    scipy.cluster.hierarchy:_link_line_colors zarr.core.config:config
    pandas.tseries.holiday:holiday_calendars xarray.backends.common:BACKEND_ENTRYPOINTS
    geopandas._config:options xclim.core.options:OPTIONS
    """.split()
)
# Modules and public data of audited packages that are caches, or that are tracked by other means.
IGNORED_DATA = frozenset(
    """
    copyreg:dispatch_table inspect:modulesbyfile linecache:cache posix:environ warnings:filters
    warnings:onceregistry sys:argv sys:displayhook sys:excepthook sys:last_exc sys:last_traceback
    sys:last_type sys:last_value sys:meta_path sys:modules sys:path sys:path_hooks sys:path_importer_cache
    sys:stderr sys:stdin sys:stdout tempfile:tempdir builtins:get_ipython builtins:exit builtins:quit
    builtins:input getpass:getpass
    gc:callbacks pydoc:pager
    PIL.Image:DECODERS PIL.Image:ENCODERS PIL.Image:EXTENSION PIL.Image:ID PIL.Image:MIME PIL.Image:OPEN
    PIL.Image:SAVE PIL.Image:SAVE_ALL PIL.ImageColor:colormap cartopy:config cffi.api dask.config
    dask.config:config dask.threaded fsspec.asyn geopandas.io.file importlib_metadata matplotlib:rcParams
    matplotlib.backends:backend matplotlib.pyplot:draw_if_interactive networkx.utils.decorators
    numcodecs.registry partd.file:cleanup_files scipy._lib._ccallback xarray.core.options:OPTIONS
    pandas._config.config:_global_config tqdm:*.monitor tqdm:*.mp_lock zarr.core.sync
    """.split()
)


def get_package(module_name: object) -> str:
    return str(module_name).partition(".")[0]


def is_audited(package: str) -> bool:
    return package in AUDITED_PACKAGES or package.startswith(("_cython_", "_sysconfigdata"))
