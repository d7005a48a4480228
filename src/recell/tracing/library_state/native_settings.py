"""The settings that audited packages keep in native code or per thread, read through their functions."""

import contextlib
from collections.abc import Callable
from typing import Any

from recell.tracing.library_state.containers import Accessor, Items

_Setting = tuple[Callable[[Any], Any], Callable[[Any, Any], object]]


def _pair_functions(getter_name: str, setter_name: str) -> _Setting:
    def set_value(module: Any, value: Any) -> None:
        getattr(module, setter_name)(*value if type(value) is tuple else [value])

    return lambda module: getattr(module, getter_name)(), set_value


def _pair_keyword_functions(getter_name: str, setter_name: str) -> _Setting:
    return (
        lambda module: tuple(getattr(module, getter_name)().items()),
        lambda module, items: getattr(module, setter_name)(**dict(items)),
    )


_SETTINGS: dict[str, dict[str, _Setting]] = {
    "_csv": {"field size limit": _pair_functions("field_size_limit", "field_size_limit")},
    "_locale": {
        "locale": (
            lambda locale: locale.setlocale(locale.LC_ALL),
            lambda locale, value: locale.setlocale(locale.LC_ALL, value),
        )
    },
    "_socket": {"timeout": _pair_functions("getdefaulttimeout", "setdefaulttimeout")},
    "numpy": {"error callback": _pair_functions("geterrcall", "seterrcall")},
    "scipy.special": {"errors": _pair_keyword_functions("geterr", "seterr")},
    "sklearn": {"configuration": _pair_keyword_functions("get_config", "set_config")},
    "sys": {
        "integer digit limit": _pair_functions("get_int_max_str_digits", "set_int_max_str_digits"),
        "recursion limit": _pair_functions("getrecursionlimit", "setrecursionlimit"),
    },
}


def has_native_settings(module_name: str) -> bool:
    return module_name in _SETTINGS


def _read_settings(module: Any) -> Items:
    items = {}
    for name, (get_value, _) in _SETTINGS[module.__name__].items():
        with contextlib.suppress(AttributeError):  # This version of the library lacks the setting.
            items[name] = get_value(module)
    return items


def _write_settings(module: Any, removed_keys: list[Any], items: Items) -> None:
    for name, value in items.items():
        _SETTINGS[module.__name__][name][1](module, value)


NATIVE_SETTINGS = Accessor(_read_settings, _write_settings, is_computed=True)
