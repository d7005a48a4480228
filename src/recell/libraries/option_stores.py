"""The table of library options, which cells save, tasks adopt, and a task must leave unchanged.

Work depends on groups of options, such as "pandas display options". Their names start with the package.
"""

import operator
import re
import sys
import types
from collections.abc import Callable
from contextvars import Context, ContextVar
from dataclasses import dataclass
from typing import Any

from recell.formats.module_names import get_package
from recell.formats.system_calls import create_anonymous_file

Options = dict[str, Any]

_COLOR_CODES = tuple("bgrcmyk")
_DECIMAL_ATTRIBUTES = ("prec", "rounding", "Emin", "Emax", "capitals", "clamp")
_get_decimal_values = operator.attrgetter(*_DECIMAL_ATTRIBUTES)


@dataclass(frozen=True, eq=False)
class OptionStore:
    """The options in the module `module_name`, which each function takes first.

    `read_storage` returns them without copying, in nested dictionaries if `is_nested`. `write_option` gets
    None for one that is unset. `find_topic` maps a key to the part of the library that it affects. Work
    depends on the options of a topic if it accesses one, and on those without a topic if it uses the library.
    `add_configuration` returns the defaults as changed by a result of `configuration_files.py`.
    Keys that match `ignored_pattern` are no options, and tasks do not adopt those of `client_pattern`.
    """

    module_name: str
    read_storage: Callable[[Any], Options]
    write_option: Callable[[Any, str, Any], object]
    read_defaults: Callable[[Any], Options]
    find_topic: Callable[[str], str] = lambda key: ""
    add_configuration: Callable[[Any, Options, Options], Options] = lambda module, defaults, _: defaults
    is_nested: bool = False
    ignored_pattern: str = "$"
    client_pattern: str = "$"

    def get_group(self, key: str) -> str:
        return " ".join(filter(None, (get_package(self.module_name), self.find_topic(key), "options")))

    def find_storage(self) -> Options | None:
        """Return None if the library is not imported yet, or if this version keeps its options elsewhere."""
        try:
            return self.read_storage(module) if (module := sys.modules.get(self.module_name)) else None
        except AttributeError:
            return None

    def list_options(self, storage: Options | None) -> Options:
        """Return copies of the options in `storage` by their dotted names."""
        return {name: copy_containers(value) for name, value in self.list_live_options(storage).items()}

    def list_live_options(self, storage: Options | None, prefix: str = "") -> Options:
        options, is_ignored = Options(), re.compile(self.ignored_pattern).match
        for key, value in dict.items(storage or {}):
            if is_ignored(name := f"{prefix}{key}"):
                continue
            if self.is_nested and isinstance(value, dict):
                options |= self.list_live_options(value, f"{name}.")
            else:
                options[name] = value
        return options

    def read_options(self) -> Options:
        return self.list_options(self.find_storage())

    def read_live_options(self) -> Options:
        return self.list_live_options(self.find_storage())

    def list_defaults(self, configuration: Options) -> Options:
        module = sys.modules[self.module_name]
        defaults = self.read_defaults(module)
        return self.list_options(
            self.add_configuration(module, defaults, configuration) if configuration else defaults
        )

    def set_options(self, options: Options) -> None:
        for key, value in subtract_options(options, self.read_options()).items():
            self.write_option(sys.modules[self.module_name], key, copy_containers(value))


def copy_containers(value: Any) -> Any:
    """Copy nested dictionaries, lists and sets, without calling the methods of a subclass."""
    if isinstance(value, dict):
        return {key: copy_containers(item) for key, item in dict.items(value)}
    return type(value)(map(copy_containers, value)) if type(value) in (list, set) else value


def is_equal(first: object, second: object) -> bool:
    try:
        if isinstance(first, dict):
            return dict.__eq__(first, second) is True  # The method of a subclass would be an access.
        return first is second or bool(first == second)
    except Exception:  # An option holds a value such as an array or `pandas.NA`.
        return False


def subtract_options(options: Options, base: Options) -> Options:
    return {key: value for key, value in options.items() if not is_equal(value, base.get(key))}


def _create_plain_store(module_name: str, **fields: Any) -> OptionStore:
    """Return the store of a module with a dictionary `OPTIONS`, whose values may be context variables."""

    def read_defaults(module: Any) -> Options:
        """The library keeps no copy of its defaults, so the module's body is executed again."""
        scope: dict[str, Any] = {"__name__": module_name, "__package__": module.__package__}
        # The kernel would count the imports of code passed to `exec` as those of the cell.
        types.FunctionType(module.__loader__.get_code(module_name), scope)()
        return resolve_variables(scope["OPTIONS"])

    def resolve_variables(options: Options) -> Options:
        if type(next(iter(dict.values(options)), None)) is not ContextVar:
            return options
        return {key: variable.get(None) for key, variable in options.items()}

    def write_option(module: Any, key: str, value: Any) -> None:
        if type(variable := module.OPTIONS[key]) is ContextVar:
            variable.set(value)
        else:
            module.set_options(**{key: value})

    return OptionStore(
        module_name, lambda module: resolve_variables(module.OPTIONS), write_option, read_defaults, **fields
    )


def read_decimal_settings(decimal: Any) -> tuple[object, ...]:
    """Return the options of the present and the default context. It runs after each task, so it is flat."""
    context, default = decimal.getcontext(), decimal.DefaultContext
    return (
        _get_decimal_values(context),
        context.traps.copy(),
        _get_decimal_values(default),
        default.traps.copy(),
    )


def _read_decimal_context(context: Any) -> Options:
    return {"traps": context.traps.copy(), **{name: getattr(context, name) for name in _DECIMAL_ATTRIBUTES}}


def _read_numpy_options(numpy: Any) -> Options:
    """The public functions would count as accesses. Before numpy 2.1, the print options are not observed."""
    printing = sys.modules.get("numpy._core.printoptions")
    options = dict(printing.format_options.get()) if printing else numpy.get_printoptions()
    if type(legacy := options["legacy"]) is int:
        options["legacy"] = legacy != sys.maxsize and f"{legacy // 100}.{legacy % 100}"
    modes = getattr(numpy.geterr, "__wrapped__", numpy.geterr)()
    return options | {f"error.{name}": mode for name, mode in modes.items()}


def _write_numpy_option(numpy: Any, key: str, value: Any) -> None:
    if key.startswith("error."):
        numpy.seterr(**{key.removeprefix("error."): value})
    else:  # These two are reset unless they are passed again.
        options = numpy.get_printoptions()
        kept = {name: options[name] for name in options.keys() & {"formatter", "override_repr"}}
        numpy.set_printoptions(**kept | {key: value})


def _add_color_codes(parameters: Options, colors: Options) -> Options:
    """seaborn's themes also redefine the one-letter colors."""
    return dict(dict.items(parameters), **{code: colors[code] for code in _COLOR_CODES})


def _write_matplotlib_option(matplotlib: Any, key: str, value: Any) -> None:
    if key in _COLOR_CODES:
        matplotlib.colors.get_named_colors_mapping()[key] = value
    else:
        dict.__setitem__(matplotlib.rcParams, key, value)


def _add_matplotlib_configuration(matplotlib: Any, defaults: Options, lines: Options) -> Options:
    with open(create_anonymous_file("matplotlibrc"), "w", encoding="utf-8") as file:
        print(*lines.values(), sep="\n", file=file, flush=True)
        file.seek(0)
        parameters = matplotlib.rc_params_from_file(f"/dev/fd/{file.fileno()}", use_default_template=False)
    return defaults | dict(dict.items(parameters))


def _write_fsspec_option(config: Any, protocol: str, options: Any) -> None:
    if options is None:
        config.conf.pop(protocol, None)
    else:
        config.conf[protocol] = options


def _read_pandas_defaults(config: Any) -> Options:
    """Return those of a task process. pandas has another column limit in a kernel."""
    return {key: option.defval for key, option in config._registered_options.items()} | {
        "display.max_columns": 0
    }


def _write_dask_option(config: Any, key: str, value: Any) -> None:
    config.set({key: value})
    if value is None and config.get(key, config, config.merge(*config.defaults)) is config:
        config.pop(key)


OPTION_STORES = {
    get_package(store.module_name): store
    for store in (
        OptionStore(
            "dask.config",
            lambda config: config.config,
            _write_dask_option,
            lambda config: config.merge(*config.defaults, config.collect_env()),
            add_configuration=lambda config, defaults, files: config.merge(
                defaults, files, config.collect_env()
            ),
            find_topic=lambda key: key.partition(".")[0].replace("_", "-"),
            is_nested=True,
            ignored_pattern=r"(scheduler-address|cache|callbacks|distributed)$",
            client_pattern=r"recell|dataframe\.shuffle|(scheduler|pool)$",
        ),
        OptionStore(
            "decimal",
            lambda decimal: _read_decimal_context(decimal.getcontext()),
            lambda decimal, key, value: setattr(decimal.getcontext(), key, value),
            lambda decimal: _read_decimal_context(decimal.DefaultContext),
        ),
        OptionStore(
            "fsspec.config",
            lambda config: config.conf,
            _write_fsspec_option,
            lambda config: {},
            find_topic=lambda protocol: protocol,
            add_configuration=lambda config, defaults, configuration: configuration,
        ),
        OptionStore(
            "matplotlib",
            lambda matplotlib: _add_color_codes(matplotlib.rcParams, matplotlib.colors._colors_full_map),
            _write_matplotlib_option,
            lambda matplotlib: _add_color_codes(matplotlib.rcParamsDefault, matplotlib.colors.BASE_COLORS),
            # Its caches keep what it derived from single options, so all of them are one topic.
            find_topic=lambda key: "rc",
            add_configuration=_add_matplotlib_configuration,
            ignored_pattern="backend|interactive",  # Set whenever the first figure is created.
        ),
        OptionStore(
            "numpy",
            _read_numpy_options,
            _write_numpy_option,
            lambda numpy: Context().run(_read_numpy_options, numpy),
            find_topic=lambda key: (
                "error" if key.startswith("error.") else "" if key == "legacy" else "print"
            ),
            client_pattern=r"error\.",  # See error_modes.py.
        ),
        OptionStore(
            "pandas._config.config",
            lambda config: config._global_config,
            lambda config, key, value: config.set_option(key, value),
            _read_pandas_defaults,
            find_topic=lambda key: "display" if key.startswith(("display.", "styler.")) else "",
            is_nested=True,
            client_pattern=r"mode\.(chained_assignment|performance_warnings)|compute\.use_numexpr",
        ),
        OptionStore(
            "sklearn._config",
            lambda config: config.get_config(),
            lambda config, key, value: config.set_config(**{key: value}),
            lambda config: config._global_config,
        ),
        _create_plain_store(
            "xarray.core.options",
            # The list of engines is cached.
            find_topic=lambda key: "" if key == "netcdf_engine_order" else key,
            client_pattern="warn_|file_cache",
        ),
        *map(
            _create_plain_store,
            (
                "cf_xarray.options",
                "flox.options",
                "regionmask.core.options",
                "rioxarray._options",
                "xclim.core.options",
            ),
        ),
    )
}
