"""The settings that audited packages keep in native code or per thread, read through their functions."""

import pickle
import sys
from collections.abc import Callable
from typing import Any, NamedTuple

from recell.formats.module_names import get_package
from recell.libraries.generators import NUMBA_GENERATORS as NUMBA_GENERATORS
from recell.libraries.setters import SETTERS
from recell.tracing.library_state.containers import Accessor, Items
from recell.tracing.library_state.setter_calls import call_counts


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


def _read_hdf5_settings(h5py: Any) -> Items:
    return {name: getattr(h5py.get_config(), name) for name in ("bool_names", "complex_names", "track_order")}


def _write_hdf5_settings(h5py: Any, items: Items) -> None:
    for name, value in items.items():
        setattr(h5py.get_config(), name, value)


def _read_numba_generators(helpers: Any) -> Items:
    getter_names = ("rnd_get_np_state_ptr", "rnd_get_py_state_ptr")
    return {name: pickle.dumps(helpers.rnd_get_state(getattr(helpers, name)())) for name in getter_names}


def _write_numba_generators(helpers: Any, items: Items) -> None:
    for getter_name, state in items.items():
        helpers.rnd_set_state(getattr(helpers, getter_name)(), pickle.loads(state))


def _read_plot_defaults(holoviews: Any) -> Items:
    """Return what `opts.defaults`, `output` and `config` set."""
    items = {"output": repr(holoviews.Store.output_settings.options), "config": repr(holoviews.config)}
    for backend, tree in holoviews.Store._options.items():
        for path, node in tree.data.items():
            items |= {f"{backend} {path} {name}": repr(group.kwargs) for name, group in node.groups.items()}
    return items


_SETTINGS = {
    "csv": _pair_functions(field_size_limit="field_size_limit"),
    "h5py": _Settings(_read_hdf5_settings, _write_hdf5_settings),
    "holoviews": _Settings(_read_plot_defaults, None),
    "locale": _Settings(
        lambda locale: {"locale": locale.setlocale(locale.LC_ALL)},
        lambda locale, items: locale.setlocale(locale.LC_ALL, items["locale"]),
    ),
    "matplotlib.dates": _Settings(
        lambda dates: {"_epoch": dates._epoch or dates.mpl.rcParams["date.epoch"]},
        lambda dates, items: vars(dates).update(items),
    ),
    NUMBA_GENERATORS: _Settings(_read_numba_generators, _write_numba_generators),
    "numba.core.config": _Settings(
        lambda config: {name: getattr(config, name) for name in ("BOUNDSCHECK", "DISABLE_JIT")},
        lambda config, items: vars(config).update(items),
    ),
    "numpy": _pair_functions(getbufsize="setbufsize", geterrcall="seterrcall"),
    "plotly.io": _Settings(
        lambda io: {"templates": tuple(io.templates), "template": str(io.templates.default)}, None
    ),
    "polars.config": _Settings(lambda config: config.Config.state(if_set=True), None),
    "pyproj.network": _pair_functions(is_network_enabled="set_network_enabled"),
    "scipy.special": _Settings(
        lambda special: special.geterr(), lambda special, items: special.seterr(**items)
    ),
    "socket": _pair_functions(getdefaulttimeout="setdefaulttimeout"),
    "sys": _pair_functions(
        get_int_max_str_digits="set_int_max_str_digits", getrecursionlimit="setrecursionlimit"
    ),
}


def create_settings_accessor(module_name: str) -> Accessor | None:
    """Return the accessor for the native settings of a module, if it has any."""
    if module_name in SETTERS and get_package(module_name) not in sys.stdlib_module_names:
        return Accessor(lambda _: {"call count": call_counts[module_name]}, is_computed=True)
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
