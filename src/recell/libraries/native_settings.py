"""The settings that audited packages keep in native code or per thread, read through their functions."""

from collections.abc import Callable
from typing import Any

from recell.libraries.generators import NUMBA_GENERATORS, read_numba_states

Settings = dict[str, Any]


def _call_getters(*names: str) -> Callable[[Any], Settings]:
    return lambda module: {name: getattr(module, name)() for name in names}


def _read_hdf5_settings(h5py: Any) -> Settings:
    return {name: getattr(h5py.get_config(), name) for name in ("bool_names", "complex_names", "track_order")}


def _read_plot_defaults(holoviews: Any) -> Settings:
    """Return what `opts.defaults`, `output` and `config` set."""
    items = {"output": repr(holoviews.Store.output_settings.options), "config": repr(holoviews.config)}
    for backend, tree in holoviews.Store._options.items():
        for path, node in tree.data.items():
            items |= {f"{backend} {path} {name}": repr(group.kwargs) for name, group in node.groups.items()}
    return items


# By module, the function that takes the module and returns its settings.
SETTINGS_READERS: dict[str, Callable[[Any], Settings]] = {
    "csv": _call_getters("field_size_limit"),
    "h5py": _read_hdf5_settings,
    "holoviews": _read_plot_defaults,
    "locale": lambda locale: {"locale": locale.setlocale(locale.LC_ALL)},
    "matplotlib.dates": lambda dates: {"_epoch": dates._epoch or dates.mpl.rcParams["date.epoch"]},
    NUMBA_GENERATORS: read_numba_states,
    "numba.core.config": lambda config: {
        name: getattr(config, name) for name in ("BOUNDSCHECK", "DISABLE_JIT")
    },
    "numpy": _call_getters("getbufsize", "geterrcall"),
    "plotly.io": lambda io: {"templates": tuple(io.templates), "template": str(io.templates.default)},
    "pyproj.network": _call_getters("is_network_enabled"),
    "scipy.special": lambda special: special.geterr(),
    "socket": _call_getters("getdefaulttimeout"),
    "sys": _call_getters("get_int_max_str_digits", "getrecursionlimit"),
}
