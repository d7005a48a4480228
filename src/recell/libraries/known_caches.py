"""The caches, counters, constant tables and lazily initialized attributes of the audited packages.

`python -m tests.audit PACKAGE` lists the candidates. An omission costs a needless rerun, not a wrong result.

| Entry | Exempts |
| --- | --- |
| `name` | That attribute of any module of the package |
| `Class.name` | That attribute of the class, its subclasses and their instances |
| `Class.*` | All attributes of those instances |
| `name+`, `Class.name+` | The items of that registry, unless they are unaudited code |
| `.module` | The module or subpackage, with its classes and their instances. `.` is the whole package. |
"""

# ruff: noqa: SIM905

# These hold only caches and live resources: threads, processes, widgets and compiled code.
_EXEMPT_PACKAGES = """
    __future__ _cffi_backend _py_abc _pyrepl _weakrefset abc bdb cffi concurrent dataclasses doctest encodings
    enum importlib_metadata ipywidgets llvmlite locket mimetypes pdb platform psutil pyviz_comms site
    sysconfig threading typing typing_extensions weakref webbrowser wrapt
    """.split()

KNOWN_CACHES = dict.fromkeys(_EXEMPT_PACKAGES, ".") | {
    "PIL": """
        .ExifTags .TiffTags DECODERS+ ENCODERS+ EXTENSION ID LOADING_STRATEGY MIME OPEN+ SAVE+ SAVE_ALL+
        _initialized colormap gs_binary
        """,
    "_plotly_utils": "_file_permissions _not_importable",
    "_pydecimal": "_current_context_var",
    "_sqlite3": "adapters+ converters+",
    "_warnings": "_filters_version _onceregistry filters onceregistry",
    "aiobotocore": "_LEGACY_HTTPX_WARNED",
    "aiohttp": "StreamReader.* _CLOSE_FUTURES _DNSResolverManager._instance",
    "astropy": """
        .extern AiryDisk2D._j1 AiryDisk2D._rz BaseRepresentation.* Distribution._generated_subclasses
        EarthLocation._site_registry IERS.iers_table Masked._masked_classes Sersic1D._gammaincinv TimeBase.*
        TransformGraph._shortestpaths UFUNC_HELPERS+ UnitBase.* WCS.* _AngleParser._thread_local
        _IndexModeContext._col_subclasses _LEAP_SECONDS_CHECK _Tabular._id _cfgobjs _constellation_data
        _physical_unit_mapping _read_trace _tempfilestodel _ucd_singleton _unit_physical_mapping
        galactocentric_frame_defaults._references galactocentric_frame_defaults._state
        solar_system_ephemeris._kernel
        """,
    "attr": "_CountingAttr.cls_counter _IS_GENERATOR_RESULTS repr_context",
    "base64": "_a85chars _a85chars2 _b32rev _b32tab2 _b85chars _b85chars2 _b85dec",
    "bokeh": """
        .io.browser .io.webdriver .server .util.compiler Settings._secret_key_bytes State._document
        _ALL_SRI_HASHES _STATE _default_resolver _empty_dict _simple_id extension_dirs root_logger
        """,
    "botocore": "HISTORY_RECORDER",
    "builtins": "_ exit get_ipython input quit",
    "cartopy": "AdaptiveScaler._scale NaturalEarthFeature._crs _USER_BG_IMGS config",
    "certifi": "_CACERT_CTX _CACERT_PATH",
    "cf_xarray": "OPTIONS",
    "click": "Command._help_option _getchar _local",
    "ctypes": "CDLL.* LibraryLoader.*",
    "dask": """
        .config .threaded ARRAY_EXPR_ENABLED CreationDispatch._lookup+ Dispatch._lazy+ Dispatch._lookup+
        SingletonExpr._instances TEMPLATE_PATHS _CPU_COUNT_SET _DISTRIBUTED_AVAILABLE _DistributedClient
        _ENGINES _SEEN _WARN_ANNOTATIONS _get_distributed_client _globals _seen_objects divisions_lru
        exceptions mem_usages_lru
        """,
    "datashader": "Dispatcher._lookup+ Mono._hash _cuda_stream_pool",
    "dateutil": ".tz._factories GettzFunc.* tzutc._TzSingleton__instance",
    "dbm": "_defaultmod _modules",
    "decimal": "_current_context_var",
    "difflib": "HtmlDiff._default_prefix",
    "erfa": "leap_seconds._expires",
    "fastparquet": "seps",
    "fileinput": "_state",
    "flox": "OPTIONS",
    "fontTools": ".agl .subset .ttLib.tables Timer.*",
    "fsspec": """
        .asyn AbstractFileSystem._instantiation_lock AbstractFileSystem._latest AbstractFileSystem._pid
        AbstractFileSystem._token_locks DEFAULT_CALLBACK NoOpCallback.* PYARROW_VERSION _registry+
        """,
    "ftplib": "_150_re _227_re",
    "gc": "callbacks",
    "geopandas": ".io.file",
    "geoviews": "weighted_regrid._files weighted_regrid._weights",
    "getpass": "getpass",
    "gettext": "_translations",
    "h5py": "File._in_memory_file_counter",
    "holoviews": """
        Callback._background_task Callback._callbacks ColorbarPlot._colorbars DynamicMap._deep_indexable
        FULL_TRACEBACK MPLRenderer._rcParams MPLRenderer.drawn Renderer._last_plot Renderer._plots
        Renderer.last_plot Store._custom_options Store._id_counter Store._options Store._options_context
        Store._weakrefs Store.load_counter_offset StoreOptions._errors_recorded Stream.registry _LazyModule.*
        _module_count archive sanitize_identifier_fn._lookup_table
        """,
    "http": "logger",
    "hvplot": "Interactive._fig _METHOD_DOCS",
    "imageio": ".plugins",
    "inspect": "_filesbymodname modulesbyfile",
    "intake": "DriverSouces._entrypoints builtin classes",
    "ipaddress": "_address_fmt_re",
    "jinja2": "BaseLoader.* Environment.* Template.*",
    "joblib": ".externals BACKENDS+ JOBLIB_MMAPS _backend _executor_args",
    "logging": "Logger.manager Logger.root _handlerList _handlers root",
    "mailbox": "Maildir._count",
    "matplotlib": """
        ._api ._cm ._cm_bivar ._cm_listed ._cm_multivar ._docstring ._mathtext ._mathtext_data
        BackendRegistry.* Colormap._isinit Colormap._lut Colormap._segmentdata Colormap.colors
        FigureCanvasBase._last_blit_background_id Gcf.figs Legend._default_handler_map+
        LocationEvent._last_axes_ref MathTextParser._parser Path.* Path._unit_circle
        Path._unit_circle_righthalf Path._unit_rectangle TexManager._grey_arrayd _DEFINITION _REPL_DISPLAYHOOK
        _backend_mod _default_backends+ _epoch backend cmaps_listed datad draw_if_interactive rcParamsDefault
        rcParamsOrig registry+
        """,
    "metpy": "Exporter.*",
    "mpmath": ".libmp MPContext+ MPContext.hyp_summators _zeta_zeros",
    "multiprocessing": """
        .context .forkserver .heap .managers .process .reduction .resource_sharer .resource_tracker
        .synchronize .util
        """,
    "narwhals": "_PLUGIN_NAMESPACES __version__",
    "nbformat": "validators",
    "networkx": ".utils.decorators Config._context_stack Config._prev _loaded_backends",
    "numba": ".cloudpickle .core .cpython .cuda .experimental .misc .np .parfors .pycc .stencils .typed",
    "numbagg": "NumbaBase._target_cpu",
    "numcodecs": "codec_registry+ entries",
    "numexpr": ".cpuinfo _context _numexpr_last",
    "numpy": """
        ._typing .f2py ARRAY_FUNCTIONS _MaskedUFunc.* _RUST_NUMPY_BORROW_CHECKING_API _array_functions
        _dictlist _extobj_contextvar _file_openers _namedict format_options iinfo._max_vals iinfo._min_vals
        ufunc_domain+ ufunc_fills+ vectorize.*
        """,
    "numpy_groupies": ".npg_numba",
    "openpyxl": "ALL_TEMP_FILES TIME_FORMATS _TYPES",
    "os": "supports_dir_fd supports_effective_ids supports_fd supports_follow_symlinks",
    "packaging": "Version.*",
    "pandas": """
        ._config ._testing .core.computation.expressions .io.clipboard DirNamesMixin._accessors
        GLOBAL_USE_NUMBA _USE_BOTTLENECK _backends _is_scipy_sparse _mpl_units _pkg_dir
        _table_file_open_policy_is_strict _table_mod _test_dir _time_formats _warned_blocked
        """,
    "panel": """
        .io .models .util Reactive._bokeh_model Reactive._instantiated Reactive._refs_enabled
        Reactive._widget_type ReactiveMetaBase._loaded_extensions ReactiveMetaBase._name_counter
        Viewable._preprocessing_hooks _BOKEH_DEFAULTS _ESM_SOURCES _SIZING_DEFAULTS _batch _tasks
        """,
    "param": """
        _awaiting_epoch _awaiting_nodes _constant_edits _ref_epoch _running_tasks _syncing_params
        _thread_state _watch_states object_count warning_count
        """,
    "partd": "cleanup_files",
    "pathlib": "PurePath.*",
    "pint": """
        Context.checked Converter._param_names_to_subclass Converter._subclasses PlainQuantity.* PlainUnit.*
        UnitsContainer.* _DEFAULT_REGISTRY upcast_type_map
        """,
    "pkgutil": "_NAME_PATTERN",
    "platformdirs": "_WARNED",
    "plotly": """
        RenderersConfig._to_activate TemplatesConfig._templates TemplatesConfig._validator _KALEIDO_AVAILABLE
        """,
    "polars": """
        _DEFAULT_CAST_OPTIONS_ICEBERG _NUMPY_TYPE_TO_CONSTRUCTOR _XL_DEFAULT_DTYPE_FORMATS_
        _resolved_sequence_handlers
        """,
    "posixpath": "_varprog _varprogb",
    "pyarrow": """
        _dataset_pq _logical_type_map _numpy_logical_type_map _orc_fileformat _orc_imported
        _pandas_logical_type_map
        """,
    "pydantic": "_FUNCS _loading_plugins _plugins",
    "pydoc": "Doc.* pager",
    "pyogrio": "_ERROR_STACK",
    "pyparsing": """
        .unicode ParserElement.* ParserElement._packratEnabled ParserElement._parse
        ParserElement.recursion_memos _trim_arity_call_line pa_call_line_synth
        """,
    "pyproj": "CRS.* _VALIDATED_PROJ_DATA",
    "pytz": ".lazy _CountryNameDict.* _CountryTimezoneDict.* _all_timezones_lower_to_standard",
    "random": "_sha512",
    "rasterio": "_ERROR_STACK _have_registered_drivers",
    "regex": "_locale_sensitive _named_args",
    "regionmask": "OPTIONS",
    "rich": "Style.* _console",
    "rioxarray": "OPTIONS",
    "scipy": """
        ._lib._ccallback IntegratorBase.active_global_handle STRUCT_DICT VarWriter5.mat_tag _abw_state _config
        _mwu_state _pagel_state _poly_dict _upcast_memo _vinit_dict useUmfpack xp_capabilities_table
        """,
    "shutil": "_USE_CP_SENDFILE",
    "skimage": ".io._plugins .io.manage_plugins THE_LUTS _image_fetcher",
    "sklearn": """
        .callback BaseEstimator._parameter_constraints REGRESSION_DATASET _IDCounter.* _threadlocal
        _threadpool_controller
        """,
    "sqlite3": "adapters+ converters+",
    "subprocess": "_active",
    "sympy": """
        .physics.control .utilities.lambdify AssumptionKeys.* Basic.* ClassFactRegistry.*
        CodeWrapper._module_counter Dummy._count FactRules.* Kind._inst NthAlgebraic._diffx_stored
        ReferenceFrame._count _Factlist _SymbolFactory._counterVar _allowed _assumptions_rng _bessel_table
        _collection _dummies _factor _hyp_inverses _lambdify_generated_counter _lookup_table _meijercollection
        _special_function_patterns _totient _trig_inverses _trigpat _unresolved_dispatchers _wilds
        bernoulli._highest domain_for_table evalf_table factorial._small_factorials rng sieve tfn
        unicode_warnings
        """,
    "symtable": "SymbolTableFactory.*",
    "sys": """
        argv displayhook excepthook last_exc last_traceback last_type last_value meta_path path stderr stdin
        stdout
        """,
    "tempfile": "_O_TMPFILE_WORKS _name_sequence tempdir",
    "threadpoolctl": """
        ThreadpoolController._system_libraries _ALL_CONTROLLERS _ALL_INTERNAL_APIS _ALL_PREFIXES
        _ALL_USER_APIS _ControllingThreadOwnership.* _SHARED_STATE.controlling_thread
        """,
    "tifffile": "OmeXml._schema",
    "tqdm": "TqdmDefaultWriteLock.mp_lock tqdm._lock tqdm.monitor",
    "unittest": "IsolatedAsyncioTestCase _Sentinel._sentinels file_spec open_spec",
    "urllib": """
        FileHandler.names _ftperrors _hextobyte _hostprog _localhost _noheaders _opener _portprog _thishost
        _typeprog _url_tempfiles
        """,
    "urllib3": "PoolManager.* wait_for_socket",
    "uuid": "_last_timestamp _node",
    "warnings": "_filters_version _onceregistry filters onceregistry",
    "xarray": """
        .backends.file_manager FILE_CACHE OPTIONS _PickleWorkaround._initialized
        _PickleWorkaround.flush_only_netcdf_file
        """,
    "xclim": "OPTIONS _builtin_indicator_classes",
    "zarr": """
        .core.codec_pipeline .core.sync BloscCodec._tunable_attrs DataTypeRegistry._lazy_load_list
        DataTypeRegistry.contents+ _ManagedStoreDictRegistry.* __codec_registries _codec_registries
        """,
    "zipfile": "_crctable",
    "zipimport": "_importing_zlib",
}
