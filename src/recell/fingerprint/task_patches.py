"""What a client has added to a library and a task's code names: accessors, methods and colormaps.

A task also adopts the values that its client has assigned in the libraries that it uses.
"""

import collections
import functools
import importlib
import sys
import types
from collections.abc import Callable, Iterable
from typing import Any

from recell.fingerprint.code_analysis import iterate_code
from recell.fingerprint.set_tables import copy_set_into
from recell.formats.errors import RecellError

# A module's name, the attribute names or keys that lead on from it, a value and the original one.
Setting = tuple[str, tuple[Any, ...], Any, Any]
# As the last key of a Setting, this stands for the content of a list or set.
ALL_ITEMS = ...

# In a task process, those of the loaded function. Its nested tasks adopt them too.
adopted_settings: dict[object, Setting] = {}
# In a client, the module and keys of each setting that user code assigned itself, and the name that it used.
required_settings: dict[tuple[str, tuple[Any, ...]], object] = {}
# Those of them that are not known to have changed: the statement may be the task's own.
unwatched_settings: set[tuple[str, tuple[Any, ...]]] = set()
_reverters: dict[tuple[object, str], Callable[[], object]] = {}


class Absent:
    """As the value of a Setting, this class removes the attribute or entry."""


class Withheld:
    """As the value of a Setting, this class marks a flag that the client has set, but tasks do not adopt."""


class Unsendable:
    """As the value of a Setting, this class marks a change that no Setting can describe."""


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
    elif type(key) is str and hasattr(type(vars(type(owner)).get(key)), "__set__"):
        old_value = getattr(owner, key, Absent)
    else:
        old_value = dict.get(owner, key, Absent) if isinstance(owner, dict) else vars(owner).get(key, Absent)
    if value is not Withheld:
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
    if key is ALL_ITEMS and type(owner) is type(value) is set:
        copy_set_into(owner, value)
    elif key is ALL_ITEMS:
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


def check_withheld_flags() -> None:
    """Raise RecellError if the task has set a Withheld flag, and so added adopted items to a list again."""
    for module_name, keys, marker, old_value in adopted_settings.values():
        if marker is not Withheld or functools.reduce(_get_item, keys, sys.modules[module_name]) is old_value:
            continue
        for name, (*path, key), value, _ in adopted_settings.values():
            if name == module_name and key is ALL_ITEMS and type(value) is list:
                items = functools.reduce(_get_item, path, sys.modules[name])
                expected, actual = (collections.Counter(map(repr, item or ())) for item in (value, items))
                if any(actual[text] > count for text, count in expected.items()):
                    raise RecellError(
                        f"The task repeated its client's setup of {name}, so {name}.{path[-1]} has items "
                        f"twice. The flag {keys[-1]} was not sent, because it may describe state that tasks "
                        "do not get. Run that setup only in the task"
                    )
