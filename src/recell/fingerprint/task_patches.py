"""What a client has added to a library and a task's code names: accessors, methods and colormaps.

A task also adopts the values that its client has assigned in the libraries that it uses.
"""

import collections
import functools
import importlib
import sys
import types
from collections.abc import Callable, Iterable, Set
from typing import Any

from recell.fingerprint.code_analysis import analyze_code, iterate_code

# A module's name, the attribute names or keys that lead on from it, a value and the original one.
Setting = tuple[str, tuple[Any, ...], Any, Any]
# As the last key of a Setting, this stands for the content of a list or set.
ALL_ITEMS = ...

# In a task process, those of the loaded function. Its nested tasks adopt them too.
adopted_settings: dict[object, Setting] = {}
_reverters: dict[tuple[object, str], Callable[[], object]] = {}


class Absent:
    """As the value of a Setting, this class removes the attribute or entry."""


def patch_class(owner: type, name: str, value: object) -> None:
    _reverters.setdefault(
        (owner, name),
        functools.partial(setattr, owner, name, vars(owner)[name])
        if name in vars(owner)
        else functools.partial(delattr, owner, name),
    )
    setattr(owner, name, value)


def adopt_setting(module_name: str, keys: tuple[Any, ...], value: Any) -> None:
    *path, key = keys
    owner: Any = functools.reduce(_get_item, path, importlib.import_module(module_name))
    if key is ALL_ITEMS:
        old_value: object = list(owner)
    else:
        old_value = dict.get(owner, key, Absent) if isinstance(owner, dict) else vars(owner).get(key, Absent)
    _reverters.setdefault((id(owner), repr(key)), functools.partial(_set_item, owner, key, old_value))
    _set_item(owner, key, value)
    previous = adopted_settings.get((module_name, keys))
    adopted_settings[module_name, keys] = (module_name, keys, value, previous[3] if previous else old_value)


def get_original_value(module_name: str, keys: tuple[Any, ...]) -> Any:
    """Return what the library had at `keys` before this process adopted a setting there."""
    if setting := adopted_settings.get((module_name, keys)):
        return setting[3]
    owner = functools.reduce(_get_item, keys[:-1], importlib.import_module(module_name))
    return _get_item(owner if isinstance(owner, dict) else dict(vars(owner)), keys[-1])


def _get_item(owner: Any, key: Any) -> Any:
    return dict.__getitem__(owner, key) if isinstance(owner, dict) else getattr(owner, key)


def _set_item(owner: Any, key: Any, value: Any) -> None:
    """Assign `value`, or remove `key` if it is Absent. An OrderedDict has its own list of keys."""
    base: Any = collections.OrderedDict if isinstance(owner, collections.OrderedDict) else dict
    if key is ALL_ITEMS:
        owner.__init__(value)
    elif value is not Absent:
        (base.__setitem__ if isinstance(owner, dict) else setattr)(owner, key, value)
    elif key in (owner if isinstance(owner, dict) else vars(owner)):
        (base.__delitem__ if isinstance(owner, dict) else delattr)(owner, key)


def extend_module_path(directory: str) -> None:
    def remove_directory() -> None:
        sys.path[:] = [entry for entry in sys.path if entry is not directory]

    if directory not in sys.path:
        sys.path.insert(0, directory)
        _reverters[extend_module_path, directory] = remove_directory


def find_colormaps(function: types.FunctionType) -> dict[str, Any]:
    """Return the added colormaps whose names are constants, defaults or globals of `function`."""
    registry = vars(sys.modules.get("matplotlib.cm", sys)).get("_colormaps")
    colormaps = getattr(registry, "_cmaps", {})
    if len(colormaps) == len(builtin_names := getattr(registry, "_builtin_cmaps", ())):
        return {}
    codes = list(iterate_code(function.__code__))
    items = [function.__defaults__, *(item for code in codes for item in (*code.co_consts, code.co_names))]
    texts = {
        text for item in items for text in (item if type(item) is tuple else [item]) if type(text) is str
    }
    if texts.isdisjoint(("cmap", "get_cmap", "set_cmap", "colormap", "colormaps")):
        return {}
    texts |= {value for name in texts if type(value := dict.get(function.__globals__, name)) is str}
    return {name: colormaps[name] for name in sorted(texts.intersection(colormaps).difference(builtin_names))}


def register_colormap(name: str, colormap: Any) -> None:
    from matplotlib import colormaps

    if name not in colormaps:
        colormaps.register(colormap, name=name)
        _reverters[register_colormap, name] = functools.partial(colormaps.unregister, name)


def revert_patches() -> None:
    """Is called in a task process before it loads another function."""
    adopted_settings.clear()
    while _reverters:
        _reverters.popitem()[1]()


def find_added_methods(settings: Iterable[Setting]) -> set[int]:
    """Return the indices of `settings` that give a class a public method, and override no original one."""
    methods = {}
    for index, (module_name, (*path, key), value, old_value) in enumerate(settings):
        if old_value is Absent and callable(value) and type(key) is str and not key.startswith("_"):
            owner: Any = functools.reduce(_get_item, path, importlib.import_module(module_name))
            if isinstance(owner, type):
                methods[owner, key] = index
    return {
        index
        for (owner, key), index in methods.items()
        if all((base, key) in methods for base in owner.__mro__ if key in vars(base))
    }


def is_repeated_by_task(setting: Setting, names: Set[str]) -> bool:
    """Return whether `setting` is a list that a library function reachable from `names` extends under a flag.

    Tasks adopt no private flag, as it may describe native state, so that function would add its items again.
    """
    module_name, path, value, _ = setting
    if path[1:] != (ALL_ITEMS,) or type(value) is not list:
        return False
    scope = vars(importlib.import_module(module_name))
    for name in (reached_names := list(scope.keys() & names)):
        if type(function := scope.get(name)) is types.FunctionType:
            references = analyze_code(function.__code__)
            uses = references.attribute_paths.get(path[0], set())
            has_flag = any(
                item.startswith("_")
                for item in references.attribute_paths.keys() & references.written_globals
            )
            if has_flag and uses & {("append",), ("extend",), ("insert",)}:
                return True
            reached_names += references.global_names.difference(reached_names)
    return False
