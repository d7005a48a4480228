"""The functions of audited packages that change a setting which cannot be read back, by module."""

SETTERS = {
    "abc": "ABCMeta.register",
    "astropy.config.configuration": "ConfigItem.__set__",
    "codecs": "register register_error unregister",
    "csv": "register_dialect unregister_dialect",
    "esmpy.api.esmpymanager": "Manager.set_moab",
    "h5py.h5z": "register_filter unregister_filter",
    "logging": """
        basicConfig captureWarnings disable Logger.setLevel Logger.addHandler Logger.removeHandler
        Logger.addFilter
        """,
    "lxml.etree": "register_namespace set_default_parser set_element_class_lookup",
    "matplotlib": "interactive use",
    "matplotlib.font_manager": "FontManager.addfont",
    "matplotlib.pyplot": "ioff ion switch_backend",
    "mimetypes": "add_type",
    "multiprocessing": "set_start_method",
    "netCDF4": "rc_set set_alignment set_plugin_path",
    "numba.extending": "overload overload_attribute overload_method register_jitable",
    "numpy.random": "set_bit_generator",
    "os": "nice putenv unsetenv",
    "pyarrow": "register_extension_type set_timezone_db_path unregister_extension_type",
    "pyarrow.compute": """
        register_aggregate_function register_scalar_function register_tabular_function
        register_vector_function
        """,
    "pyogrio": "set_gdal_config_options",
    "resource": "setrlimit",
    "scipy.fft": "register_backend set_global_backend",
    "signal": "alarm setitimer signal",
    "sqlite3": "register_adapter register_converter",
    "sys": "addaudithook set_lazy_imports set_lazy_imports_filter",
    "threading": "stack_size",
    "time": "tzset",
    "urllib.request": "install_opener",
}
