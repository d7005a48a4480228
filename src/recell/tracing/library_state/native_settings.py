"""The settings that audited packages keep in native code or per thread, read through their functions."""

from collections.abc import Callable
from typing import Any, NamedTuple

from recell.tracing.library_state.containers import Accessor, Items


class _Settings(NamedTuple):
    """Both functions take the module. `write_items` receives only the items that changed."""

    read_items: Callable[[Any], Items]
    write_items: Callable[[Any, Items], object] | None


def _pair_functions(**setter_names: str) -> _Settings:
    """Each keyword names the function that returns a setting, and its value the function that sets it."""
    return _Settings(
        lambda module: {name: getattr(module, name)() for name in setter_names},
        lambda module, items: [getattr(module, setter_names[name])(value) for name, value in items.items()],
    )


def _read_dask_options(dask: Any) -> Items:
    """Return the options that shape graphs. Importing a subpackage adds others."""
    options = {}
    pending = [
        (name, dask.config.get(name, None)) for name in ("array", "dataframe", "optimization", "recell")
    ]
    for name, value in pending:
        if isinstance(value, dict):
            pending += [(f"{name}.{key}", item) for key, item in value.items()]
        else:
            options[name] = value
    return options


def _read_plot_defaults(holoviews: Any) -> Items:
    """Return what `opts.defaults` and `output` set."""
    items = {"output": repr(holoviews.Store.output_settings.options)}
    for backend, tree in holoviews.Store._options.items():
        for path, node in tree.data.items():
            items |= {f"{backend} {path} {name}": repr(group.kwargs) for name, group in node.groups.items()}
    return items


_SETTINGS = {
    "csv": _pair_functions(field_size_limit="field_size_limit"),
    "dask": _Settings(_read_dask_options, lambda dask, items: dask.config.set(items)),
    "holoviews": _Settings(_read_plot_defaults, None),
    "locale": _Settings(
        lambda locale: {"locale": locale.setlocale(locale.LC_ALL)},
        lambda locale, items: locale.setlocale(locale.LC_ALL, items["locale"]),
    ),
    "matplotlib.dates": _Settings(
        lambda dates: {"_epoch": dates._epoch or dates.mpl.rcParams["date.epoch"]},
        lambda dates, items: vars(dates).update(items),
    ),
    "numpy": _pair_functions(getbufsize="setbufsize", geterrcall="seterrcall"),
    "scipy.special": _Settings(
        lambda special: special.geterr(), lambda special, items: special.seterr(**items)
    ),
    "sklearn": _Settings(
        lambda module: module.get_config(), lambda module, items: module.set_config(**items)
    ),
    "socket": _pair_functions(getdefaulttimeout="setdefaulttimeout"),
    "sys": _pair_functions(
        get_int_max_str_digits="set_int_max_str_digits", getrecursionlimit="setrecursionlimit"
    ),
}


def create_settings_accessor(module_name: str) -> Accessor | None:
    """Return the accessor for the native settings of a module, if it has any."""
    if module_name not in _SETTINGS:
        return None
    read_items, write_items = _SETTINGS[module_name]

    def read_settings(module: Any) -> Items:
        try:
            return read_items(module)
        except AttributeError:  # This version of the library lacks the settings.
            return {}

    if write_items is None:
        return Accessor(read_settings, is_computed=True)
    return Accessor(read_settings, lambda module, _, items: write_items(module, items), is_computed=True)
