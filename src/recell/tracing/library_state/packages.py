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
        mpl_toolkits msgpack narwhals netCDF4 numcodecs numexpr numpy packaging pandas partd platformdirs
        psutil pyarrow pylab pyparsing pytz scipy six sklearn sortedcontainers tblib threadpoolctl tlz toolz
        typing_extensions tzdata xarray yaml zarr zict zipp zstandard
        """.split()
    )
)
AUDITED_PACKAGES = SELF_CONTAINED_PACKAGES | frozenset(
    """
    _plotly_utils aiobotocore aiohttp bokeh botocore cartopy cf_units cf_xarray cffi cmocean colorcet
    datashader eofs flox frozenlist geopandas geoviews gsw holoviews hvplot imageio intake intake_esm
    ipywidgets jsonschema lazy_loader llvmlite metpy multidict nbformat nc_time_axis networkx numba numbagg
    numpy_groupies openpyxl panel param patsy pint pint_xarray plotly pooch propcache pydantic pydantic_core
    pyogrio pyproj pyviz_comms rasterio regionmask requests rich rioxarray rpds s3fs seaborn shapely skimage
    sparse statsmodels tifffile tqdm urllib3 wrapt xclim xesmf xskillscore yarl
    """.split()
)
# Unaudited packages whose native code keeps nothing between calls. Their Python-level data is watched.
STATELESS_NATIVE_PACKAGES = frozenset(
    """
    astropy cramjam erfa fastparquet fiona lightgbm lxml mpmath orjson pykdtree pyresample regex sqlalchemy
    sympy ujson xgboost
    """.split()
)
# The private data, instances and inner containers of audited packages that users configure.
PRIVATE_SETTINGS = frozenset(
    """
    calendar:c dask.array.chunk_types:_HANDLED_CHUNK_TYPES decimal:DefaultContext geopandas._config:options
    gettext:_current_domain gettext:_localedirs h5py._hl.files:_drivers holoviews.core.util:config
    joblib.compressor:_COMPRESSORS logging:_levelToName logging:_logRecordFactory logging:_loggerClass
    logging:_nameToLevel matplotlib.cm:_colormaps matplotlib.colors:_color_sequences
    matplotlib.colors:_colors_full_map matplotlib.projections:projection_registry
    matplotlib.scale:_scale_mapping numpy.ma.core:masked_print_option pandas.core.dtypes.base:_registry
    pandas.tseries.holiday:holiday_calendars pint:application_registry
    scipy.cluster.hierarchy:_link_line_colors shutil:_ARCHIVE_FORMATS shutil:_UNPACK_FORMATS
    xarray.backends.common:BACKEND_ENTRYPOINTS xclim.core.options:OPTIONS xclim.core.units:units
    xml.etree.ElementTree:_namespace_map zarr.core.config:config
    """.split()
)
# Modules and public data of audited packages that are caches, or that are tracked by other means.
IGNORED_DATA = frozenset(
    """
    PIL.Image:DECODERS PIL.Image:ENCODERS PIL.Image:EXTENSION PIL.Image:ID PIL.Image:MIME PIL.Image:OPEN
    PIL.Image:SAVE PIL.Image:SAVE_ALL PIL.ImageColor:colormap builtins:exit builtins:get_ipython
    builtins:input builtins:quit cartopy:config cffi.api copyreg:dispatch_table dask.config dask.config:config
    dask.threaded dask.widgets:TEMPLATE_PATHS fsspec.asyn gc:callbacks geopandas.io.file getpass:getpass
    importlib_metadata inspect:modulesbyfile linecache:cache matplotlib.backends:backend
    matplotlib.pyplot:draw_if_interactive matplotlib:rcParams mimetypes networkx.utils.decorators
    numcodecs.registry pandas._config.config:_global_config param.parameterized:object_count
    partd.file:cleanup_files posix:environ pydoc:pager scipy._lib._ccallback sys:argv sys:displayhook
    sys:excepthook sys:last_exc sys:last_traceback sys:last_type sys:last_value sys:meta_path sys:modules
    sys:path sys:path_hooks sys:path_importer_cache sys:stderr sys:stdin sys:stdout tempfile:tempdir
    tqdm:*.monitor tqdm:*.mp_lock warnings:filters warnings:onceregistry xarray.core.options:OPTIONS
    zarr.core.sync
    """.split()
)


def is_audited(package: str) -> bool:
    return package in AUDITED_PACKAGES or package.startswith(("_cython_", "_sysconfigdata"))
