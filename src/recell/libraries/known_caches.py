"""The caches, counters, constant tables and lazily initialized attributes of the audited packages.

`python -m tests.audit PACKAGE` lists the candidates. An omission costs a needless rerun, not a wrong result.

| Entry | Exempts |
| --- | --- |
| `name` | That attribute of any module of the package |
| `Class.name` | That attribute of the class, its subclasses and their instances |
| `Class.*` | All attributes of those instances |
| `name+`, `Class.name+` | The items of that registry, unless they are unaudited code |
| `.module` | The module or subpackage, with its classes and their instances. `.` is the whole package. |

For a `param.Parameter`, `Class.name+` exempts the instance's lazy copy of the descriptor, but not its value.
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
        ImageFileDirectory_v2._ImageFileDirectory_v2__offset_id _initialized colormap gs_binary
        """,
    "_ctypes": "_pointer_type_cache",
    "_osx_support": "_cache_default_sysroot",
    "_plotly_utils": "_file_permissions _not_importable",
    "_pydatetime": "_normalize_century",
    "_pydecimal": "_current_context_var",
    "_sqlite3": "adapters+ converters+",
    "_strptime": "_TimeRE_cache _regex_cache",
    "_warnings": "_filters_version _onceregistry filters onceregistry",
    "aiobotocore": "_LEGACY_HTTPX_WARNED",
    "aiohttp": """
        AccessLogger._FORMAT_CACHE AccessLogger._cached_tz AccessLogger._cached_tz_expires StreamReader.*
        _CLOSE_FUTURES _DNSResolverManager._instance _cached_current_datetime _cached_formatted_datetime
        """,
    "ast": "_Unparser _line_pattern",
    "astropy": """
        .extern AiryDisk2D._j1 AiryDisk2D._rz BaseCoordinateFrame._frame_class_cache BaseCoordinateFrame.cache
        BaseCoordinateFrame.info BaseRepresentation.* BitFlagNameMeta._cache
        Distribution._generated_subclasses EarthLocation._site_registry IERS.iers_table Masked._masked_classes
        Sersic1D._gammaincinv TimeBase.* TransformGraph._cached_frame_set TransformGraph._composite_cache
        TransformGraph._shortestpaths UFUNC_HELPERS+ UnitBase.* WCS.* _AngleParser._thread_local
        _Finders.cache _IndexModeContext._col_subclasses _LEAP_SECONDS_CHECK _Tabular._id _cfgobjs
        _constellation_data _physical_unit_mapping _read_trace _tempfilestodel _ucd_singleton
        _unit_physical_mapping galactocentric_frame_defaults._references galactocentric_frame_defaults._state
        solar_system_ephemeris._kernel
        """,
    "attr": "_CountingAttr.cls_counter _IS_GENERATOR_RESULTS repr_context",
    "base64": "_a85chars _a85chars2 _b32rev _b32tab2 _b85chars _b85chars2 _b85dec",
    "botocore": "HISTORY_RECORDER _xform_cache",
    "builtins": "_ exit get_ipython input quit",
    "cartopy": """
        AdaptiveScaler._scale GSHHSFeature._geometries_cache NaturalEarthFeature._crs _BACKG_IMG_CACHE
        _NATURAL_EARTH_GEOM_CACHE _USER_BG_IMGS
        """,
    "certifi": "_CACERT_CTX _CACERT_PATH",
    "cf_xarray": "OPTIONS",
    "cftime": "_TimeRE_cache _regex_cache",
    "click": "Command._help_option _getchar _local",
    "collections": "heapq",
    "copyreg": "_extension_cache",
    "ctypes": "CDLL.* LibraryLoader.* _c_functype_cache _pointer_type_cache",
    "dask": """
        .config .threaded ARRAY_EXPR_ENABLED CreationDispatch._lookup+ Dispatch._lazy+ Dispatch._lookup+
        FragmentWrapper._filesystem_pickle_cache SingletonExpr._instances TEMPLATE_PATHS _CPU_COUNT_SET
        _DISTRIBUTED_AVAILABLE _DistributedClient _ENGINES _SEEN _STATS_CACHE _WARN_ANNOTATIONS _cached_plan
        _cached_states _get_distributed_client _globals _method_cache _seen_objects divisions_lru exceptions
        mem_usages_lru
        """,
    "datashader": "Dispatcher._lookup+ Mono._hash _cuda_stream_pool",
    "dateutil": """
        .tz._factories GettzFunc.* tzoffset._TzOffsetFactory__strong_cache tzstr._TzStrFactory__strong_cache
        tzutc._TzSingleton__instance
        """,
    "dbm": "_defaultmod _modules",
    "decimal": "_current_context_var",
    "difflib": "HtmlDiff._default_prefix",
    "erfa": "leap_seconds._expires",
    "esmpy": "Manager._Manager__singleton",
    "fastparquet": "seps",
    "filecmp": "_cache",
    "fileinput": "_state",
    "flox": "OPTIONS cache",
    "fontTools": ".agl .subset .ttLib.tables Timer.* _cache _formatcache",
    "fsspec": """
        .asyn AbstractFileSystem._cache AbstractFileSystem._instantiation_lock AbstractFileSystem._latest
        AbstractFileSystem._pid AbstractFileSystem._token_locks DEFAULT_CALLBACK NoOpCallback.*
        PYARROW_VERSION _Cached._cache _registry+
        """,
    "ftplib": "_150_re _227_re",
    "gc": "callbacks",
    "geopandas": ".io.file",
    "geoviews": "weighted_regrid._files weighted_regrid._weights",
    "getpass": "getpass",
    "gettext": "_token_pattern _translations",
    "h5py": "File._in_memory_file_counter",
    "hashlib": "__builtin_constructor_cache",
    "holoviews": """
        Callback._background_task Callback._callbacks ColorbarPlot._colorbars DynamicMap._deep_indexable
        FULL_TRACEBACK MPLRenderer._rcParams MPLRenderer.drawn ProgressBar.cache Renderer._last_plot
        Renderer._plots Renderer.last_plot Store._custom_options Store._id_counter Store._lookup_cache
        Store._options Store._options_context Store._weakrefs Store.load_counter_offset
        StoreOptions._errors_recorded Stream.registry _GeneratorIs._cached_types
        _GeneratorIsMeta._cached_types _LazyModule.* _module_count archive
        sanitize_identifier_fn._lookup_table
        """,
    "http": "logger",
    "hvplot": "Interactive._fig _METHOD_DOCS",
    "imageio": ".plugins",
    "inspect": "_filesbymodname modulesbyfile",
    "ipaddress": "_BaseV4._netmask_cache _BaseV6._netmask_cache _address_fmt_re",
    "jinja2": "BaseLoader.* Environment.* LRUCache.* Template.* _lexer_cache",
    "joblib": ".externals BACKENDS+ JOBLIB_MMAPS _backend _executor_args",
    "locale": "_percent_re",
    "logging": "Logger.manager Logger.root _handlerList _handlers root",
    "lxml": "_cache",
    "mailbox": "Maildir._count",
    "matplotlib": """
        ._api ._cm ._cm_bivar ._cm_listed ._cm_multivar ._docstring ._mathtext ._mathtext_data
        Affine2DBase._invalid Affine2DBase._inverted BackendRegistry.* ColorConverter.cache Colormap._isinit
        Colormap._lut Colormap._segmentdata Colormap.colors FigureCanvasBase._last_blit_background_id Gcf.figs
        Grouper._mapping Grouper._next_order Grouper._ordering Legend._default_handler_map+
        LocationEvent._last_axes_ref MathTextParser._parser Path.* Path._unit_circle
        Path._unit_circle_righthalf Path._unit_rectangle SegmentedBivarColormap._isinit
        SegmentedBivarColormap._lut TexManager._grey_arrayd Text._charsize_cache TransformNode._invalid
        _DEFINITION _REPL_DISPLAYHOOK _backend_mod _default_backends+ _epoch backend cmaps_listed datad
        draw_if_interactive rcParamsDefault rcParamsOrig registry+
        """,
    "metpy": "Exporter.*",
    "mpmath": """
        .libmp Cohen.alpha Cohen.ctx Cohen.degree Cohen.dps_goal Cohen.dps_orig Cohen.p Cohen.t
        FPContext._bernoulli_cache FixedTalbot.cot_theta FixedTalbot.ctx FixedTalbot.degree FixedTalbot.delta
        FixedTalbot.dps_goal FixedTalbot.dps_orig FixedTalbot.p FixedTalbot.r FixedTalbot.t FixedTalbot.theta
        FixedTalbot.tmax GaussLegendre.ctx MPContext+ MPContext.hyp_summators QuadratureRule.ctx
        QuadratureRule.interval_count QuadratureRule.standard_cache QuadratureRule.transformed_cache
        RSCache._rs_cache SpecialFunctions._misc_const_cache Stehfest.V Stehfest.ctx Stehfest.degree
        Stehfest.dps_goal Stehfest.dps_orig Stehfest.p Stehfest.t TanhSinh.ctx _zeta_zeros deHoog.T
        deHoog.alpha deHoog.ctx deHoog.degree deHoog.dps_goal deHoog.dps_orig deHoog.gamma deHoog.np deHoog.p
        deHoog.scale deHoog.t deHoog.tmax deHoog.tol
        """,
    "multiprocessing": """
        .context .forkserver .heap .managers .process .reduction .resource_sharer .resource_tracker
        .synchronize .util prop_cache
        """,
    "narwhals": "_PLUGIN_NAMESPACES __version__",
    "nbformat": "validators",
    "networkx": ".utils.decorators Config._context_stack Config._prev _loaded_backends",
    "numba": ".cloudpickle .core .cpython .cuda .experimental .misc .np .parfors .pycc .stencils .typed",
    "numbagg": "NumbaBase._target_cpu",
    "numcodecs": "_CachedProtocolMeta._instancecheck_cache _MUTEX _MUTEX_IS_INIT codec_registry+ entries",
    "numexpr": ".cpuinfo _context _numexpr_last",
    "numpy": """
        ._typing .f2py ARRAY_FUNCTIONS _MaskedUFunc.* _RUST_NUMPY_BORROW_CHECKING_API _array_functions
        _dictlist _extobj_contextvar _file_openers _namedict _pointer_type_cache finfo._finfo_cache
        format_options iinfo._max_vals iinfo._min_vals ufunc_domain+ ufunc_fills+ vectorize.*
        """,
    "numpy_groupies": ".npg_numba",
    "openpyxl": "ALL_TEMP_FILES Sequence.idx_base TIME_FORMATS _TYPES",
    "os": "supports_dir_fd supports_effective_ids supports_fd supports_follow_symlinks",
    "packaging": "Version.*",
    "pandas": """
        ._config ._testing .core.computation.expressions .io.clipboard DirNamesMixin._accessors
        GLOBAL_USE_NUMBA PandasExtensionDtype._cache_dtypes PeriodDtype._cache_dtypes _TimeRE_cache
        _USE_BOTTLENECK _backends _is_scipy_sparse _mpl_units _offset_map _pkg_dir _regex_cache
        _table_file_open_policy_is_strict _table_mod _test_dir _time_formats _warned_blocked dst_cache
        """,
    "panel": """
        .io .models .util Design._cache MimeRenderMixin._comms ModelPane._models Pane._models Pane._plots
        Panel._models Reactive._bokeh_model Reactive._instantiated Reactive._refs_enabled
        Reactive._widget_type ReactiveMetaBase._loaded_extensions ReactiveMetaBase._name_counter
        Renderable._documents Syncable._comms Syncable._models Viewable._documents
        Viewable._preprocessing_hooks _BOKEH_DEFAULTS _ESM_SOURCES _SIZING_DEFAULTS _batch _tasks
        _config._embed+
        """,
    "param": """
        _InstancePrivate.async_refs _InstancePrivate.ref_generations _InstancePrivate.ref_watchers
        _InstancePrivate.refs _awaiting_epoch _awaiting_nodes _constant_edits _path_cache _ref_epoch
        _running_tasks _syncing_params _thread_state _watch_states object_count warning_count
        """,
    "partd": "cleanup_files",
    "pathlib": "PurePath.*",
    "pickle": "_extension_cache",
    "pint": """
        Context.checked Converter._param_names_to_subclass Converter._subclasses PlainQuantity.* PlainUnit.*
        UnitsContainer.* _DEFAULT_REGISTRY upcast_type_map
        """,
    "pkgutil": "_NAME_PATTERN",
    "platformdirs": "_WARNED",
    "plotly": """
        RenderersConfig._to_activate TemplatesConfig._templates TemplatesConfig._validator _KALEIDO_AVAILABLE
        """,
    "posixpath": "_varprog _varprogb _varsub _varsubb",
    "pyarrow": """
        _dataset_pq _logical_type_map _numpy_logical_type_map _orc_fileformat _orc_imported
        _pandas_logical_type_map
        """,
    "pydantic": """
        BaseModel.__schema_cache__ _EXC_TYPE_CACHE _FUNCS _ascii_domain_regex_cache _generic_recursion_cache
        _host_regex_cache _int_domain_regex_cache _loading_plugins _multi_host_url_regex_cache _plugins
        _url_regex_cache
        """,
    "pydoc": "Doc.* pager",
    "pyogrio": "_ERROR_STACK",
    "pyparsing": """
        .unicode ParserElement.* ParserElement._packratEnabled ParserElement._parse
        ParserElement.packrat_cache ParserElement.packrat_cache_stats ParserElement.recursion_memos
        _trim_arity_call_line pa_call_line_synth
        """,
    "pyproj": "CRS.* _VALIDATED_PROJ_DATA",
    "pytz": """
        .lazy _CountryNameDict.* _CountryTimezoneDict.* _all_timezones_lower_to_standard _datetime_cache
        _timedelta_cache _ttinfo_cache _tzinfo_cache
        """,
    "random": "_sha512",
    "re": "_cache _cache2",
    "regex": "_locale_sensitive _named_args",
    "regionmask": "OPTIONS _OneRegion._bounds _OneRegion._centroid _OneRegion._coords",
    "rich": "Style.* _console",
    "rioxarray": "OPTIONS",
    "s3fs": "ParamKwargsHelper._kwarg_cache S3FileSystem._metadata_cache",
    "scipy": """
        ._lib._ccallback IntegratorBase.active_global_handle STRUCT_DICT VarWriter5.mat_tag _abw_state _cache
        _cached_roots_legendre _config _f6_cache _mwu_state _pagel_state _poly_dict _splinefunc_cache
        _upcast_memo _vinit_dict useUmfpack xp_capabilities_table
        """,
    "shutil": "_USE_CP_SENDFILE",
    "skimage": ".io._plugins .io.manage_plugins THE_LUTS _image_fetcher",
    "sklearn": """
        .callback BaseEstimator._parameter_constraints REGRESSION_DATASET _IDCounter.* _threadlocal
        _threadpool_controller
        """,
    "socketserver": "ThreadingMixIn._threads",
    "sqlite3": "adapters+ converters+",
    "statsmodels": "RegressionResults._cache _NormalizeTruncCov._cache _faa_di_bruno_cache",
    "subprocess": "_active",
    "sympy": """
        .physics.control .utilities.lambdify AssumptionKeys.* Basic.* CACHE ClassFactRegistry.*
        CodeWrapper._module_counter Dispatcher._cache Dummy._count FactRules.* FactorCache.* Kind._inst
        MathematicaParser.cache_compiled MathematicaParser.cache_original MatrixCache._cache
        NthAlgebraic._diffx_stored ReferenceFrame._count _Factlist _SymbolFactory._counterVar _allowed
        _assumptions_rng _bessel_table _collection _complexes_cache _dummies _factor _free_group_cache
        _hyp_inverses _integral_cache _lambdify_generated_counter _lookup_table _meijercollection
        _modular_integer_cache _parts_u_cache _pure_key_dict._dict _reals_cache _special_function_patterns
        _symbols_cache _totient _trig_inverses _trigpat _unresolved_dispatchers _wilds bernoulli._cache
        bernoulli._highest domain_for_table evalf_table factor_cache factorial._small_factorials
        harmonic.harmonic_cache rng sieve tfn unicode_warnings
        """,
    "symtable": "SymbolTableFactory.*",
    "sys": """
        argv displayhook excepthook last_exc last_traceback last_type last_value lazy_modules meta_path path
        stderr stdin stdout
        """,
    "tempfile": "_O_TMPFILE_WORKS _name_sequence tempdir",
    "threadpoolctl": """
        ThreadpoolController._system_libraries _ALL_CONTROLLERS _ALL_INTERNAL_APIS _ALL_PREFIXES
        _ALL_USER_APIS _CACHED_CONTROLLER _CACHED_SYS_MODULES_LEN _CDLLCache.* _CDLLCache._cdll_cache
        _CDLLCache._controller_cache _CDLLCache._method_result_cache _CDLL_CACHE _ControllingThreadOwnership.*
        _SHARED_STATE.controlling_thread
        """,
    "tqdm": "TqdmDefaultWriteLock.mp_lock tqdm._lock tqdm.monitor",
    "unittest": "IsolatedAsyncioTestCase _Sentinel._sentinels file_spec open_spec",
    "urllib": """
        FileHandler.names _ftperrors _hextobyte _hostprog _localhost _noheaders _opener _portprog _thishost
        _typeprog _url_tempfiles ftpcache
        """,
    "urllib3": "PoolManager.* _HTTP2ProbeCache.* _HTTP2_PROBE_CACHE wait_for_socket",
    "uuid": "_last_counter_v7 _last_timestamp _last_timestamp_v6 _last_timestamp_v7 _node",
    "warnings": "_filters_version _onceregistry filters onceregistry",
    "xarray": """
        .backends.file_manager FILE_CACHE OPTIONS _PickleWorkaround._initialized
        _PickleWorkaround.flush_only_netcdf_file _ReentrantLock.* _cached_duck_array_modules
        """,
    "xclim": "OPTIONS _builtin_indicator_classes",
    "xml": "_cache",
    "yarl": "URL._cache",
    "zarr": """
        .core.codec_pipeline .core.sync BloscCodec._tunable_attrs DataTypeRegistry._lazy_load_list
        DataTypeRegistry.contents+ _ManagedStoreDictRegistry.* __codec_registries _codec_registries
        """,
    "zipfile": "_crctable",
    "zipimport": "_importing_zlib _zip_directory_cache",
    "zoneinfo": "ZoneInfo._strong_cache",
}
