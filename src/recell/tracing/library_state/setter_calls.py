"""Counting the calls that configure an audited package in a way that cannot be read back."""

import collections
import functools
import sys
import warnings
from typing import Any

from recell.fingerprint.classes import is_user_class
from recell.formats.module_names import get_package
from recell.tracing.hooks.callers import is_library_import
from recell.tracing.hooks.patching import Function, wrap_permanently
from recell.tracing.library_state.containers import Items
from recell.tracing.library_state.packages import is_audited

SETTERS = {
    "abc": "ABCMeta.register",
    "codecs": "register register_error unregister",
    "csv": "register_dialect unregister_dialect",
    "h5py.h5z": "register_filter unregister_filter",
    "logging": "basicConfig disable Logger.setLevel Logger.addHandler Logger.removeHandler Logger.addFilter",
    "lxml.etree": "register_namespace set_default_parser set_element_class_lookup",
    "mimetypes": "add_type",
    "multiprocessing": "set_start_method",
    "netCDF4": "rc_set set_alignment set_plugin_path",
    "numpy.random": "set_bit_generator",
    "os": "umask",
    "polars": "set_random_seed",
    "pyarrow": "register_extension_type set_timezone_db_path unregister_extension_type",
    "pyarrow.compute": """
        register_aggregate_function register_scalar_function register_tabular_function
        register_vector_function
        """,
    "pyogrio": "set_gdal_config_options",
    "rasterio.env": "set_gdal_config set_proj_data_search_path",
    "resource": "setrlimit",
    "scipy.fft": "register_backend set_global_backend",
    "time": "tzset",
    "urllib.request": "install_opener",
}

# By module, the calls that the notebook or an unaudited package has made.
call_counts = collections.Counter[str]()


@functools.cache
def install_setter_hooks() -> None:
    for module_name, names in SETTERS.items():
        for name in names.split():
            wrap_permanently(module_name, name, functools.partial(_call_setter, module_name))


def read_standard_library_settings() -> Items:
    """Return its call count, and the filters that turn built-in warnings into errors."""
    counts = (count for name, count in call_counts.items() if get_package(name) in sys.stdlib_module_names)
    filters = (item for item in warnings.filters if item[0] == "error" and item[2].__module__ == "builtins")
    return {"call count": sum(counts), "warning filters": tuple(map(repr, filters))}


def record_generator_use(packages: set[str]) -> None:
    """Count the use of `packages` as a change if one has a native random generator that was seeded."""
    if "polars" in packages and call_counts["polars"]:
        call_counts["polars"] += 1


def _call_setter(module_name: str, original: Function, /, *arguments: Any, **keywords: Any) -> Any:
    caller = get_package(str(dict.get(sys._getframe(2).f_globals, "__name__")))
    if caller == "__main__" or not is_audited(caller):
        # A module sets up its own classes and loggers, and a notebook's abstract class is saved with its own.
        is_exempt = (
            module_name in ("abc", "logging") and original.__name__ != "basicConfig" and is_library_import()
        )
        call_counts[module_name] += not (is_exempt or (module_name == "abc" and is_user_class(arguments[0])))
    return original(*arguments, **keywords)
