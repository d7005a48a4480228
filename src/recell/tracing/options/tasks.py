"""The library options that a client has set and its tasks adopt, such as `xr.set_options` and `rcParams`.

They travel in the view, by group, as differences from the defaults. A task observes the groups that it used.
"""

import functools
import itertools
import re
import sys
from collections.abc import Mapping
from typing import Any, NamedTuple

import msgspec

from recell.formats.errors import SerializationError
from recell.formats.trace import ObservationKind, PackedOptions, View
from recell.libraries.import_hooks import call_after_import
from recell.libraries.option_stores import (
    OPTION_STORES,
    Options,
    OptionStore,
    copy_containers,
    is_equal,
    subtract_options,
)
from recell.tracing.library_state.owners import is_unaudited_code
from recell.tracing.options import monitor
from recell.tracing.options.configuration import (
    capture_configuration,
    latest_configuration,
    list_configuration_subjects,
    list_defaults,
)
from recell.tracing.scope import suspend_tracing

# Importing dask.dataframe sets this, so it would depend on what the client and the worker have loaded.
_FIXED_OPTIONS: dict[str, Options] = {"pandas": {"compute.use_numexpr": False}}

# For each package and configuration, a copy of its storage and the result of packing that.
_captured: dict[tuple[str, str], tuple[Options, dict[str, PackedOptions]]] = {}
# In a task process, the error of a task that uses each group with an UnavailableOption.
_errors_by_group: dict[str, str] = {}


class UnavailableOption(NamedTuple):
    """Stands for the value of an option that could not be serialized for `reason`."""

    reason: str


class AddedColormap(NamedTuple):
    """Stands for the `name` of a default colormap that the client has registered, as seaborn's themes do."""

    name: str
    colormap: Any

    def register_name(self) -> str:
        colormaps = sys.modules["matplotlib"].colormaps
        colormaps.unregister(self.name)
        colormaps.register(self.colormap, name=self.name)
        return self.name


def capture_options(task_view: View | None = None) -> dict[str, PackedOptions]:
    """Return the changed options of the loaded libraries, by group. The caller suspends tracing.

    In a task, which runs under `task_view`, the options that it has not adopted are passed on as they are.
    """
    options: dict[str, PackedOptions] = {}
    configuration = task_view.configuration if task_view else latest_configuration
    for package, store in OPTION_STORES.items():
        if (storage := store.find_storage()) is not None:
            text = configuration.get(package, "{}")
            previous = _captured.get((package, text))
            is_packed = previous and is_equal(storage, previous[0])
            options |= previous[1] if previous and is_packed else _pack_changes(package, text, storage)
    for group, packed in task_view.options.items() if task_view else ():
        if group in _errors_by_group or OPTION_STORES[group.partition(" ")[0]].find_storage() is None:
            options[group] = packed
    return options


class TaskOptions:
    """Keeps the libraries of a task process, also those that it imports later, at a client's options."""

    def __init__(self) -> None:
        self._options: Mapping[str, PackedOptions] = {}
        self._configuration: Mapping[str, str] = latest_configuration
        self._replaced: dict[str, Options] = {}
        capture_configuration()
        monitor.install_option_hooks()
        for package in OPTION_STORES:
            call_after_import(package, lambda module: self._apply_options(module.__name__))

    def adopt_options(self, view: View) -> None:
        is_changed = (view.options, view.configuration) != (self._options, self._configuration)
        self._options, self._configuration = view.options, view.configuration
        if is_changed:
            _errors_by_group.clear()
            for package in OPTION_STORES:
                self._apply_options(package)

    def _apply_options(self, package: str) -> None:
        store, values = OPTION_STORES[package], dict(_FIXED_OPTIONS.get(package, {}))
        if (storage := store.find_storage()) is None:
            return
        if self._configuration.get(package) != latest_configuration.get(package):
            with suspend_tracing(), monitor.ignore_accesses():
                own, adopted = list_defaults(package), list_defaults(package, self._configuration)
            values = subtract_options(dict.fromkeys(own) | adopted, own) | values
        for group, packed in self._options.items():
            for key, value in _unpack_options(packed).items() if group.startswith(f"{package} ") else ():
                if type(value) is UnavailableOption:
                    _errors_by_group[group] = f"The task needs the {package} option {key!r}. {value.reason}"
                else:
                    values[key] = value.register_name() if type(value) is AddedColormap else value
        if (replaced := self._replaced.pop(package, {})) or values:
            initial = store.list_options(storage) | replaced
            self._replaced[package] = {key: initial.get(key) for key in values}
            with monitor.ignore_accesses():
                store.set_options(replaced | values)


def list_option_subjects(packages: frozenset[str]) -> frozenset[tuple[ObservationKind, str]]:
    """Return the groups of options on which the task that just ran, and could reach `packages`, depends.

    Raises SerializationError if it ran without the client's value of one of those options.
    """
    options = (
        (package, key)
        for package, key in monitor.list_used_options(packages)
        if not re.match(OPTION_STORES[package].client_pattern, key)
    )
    groups = monitor.list_groups(options, packages)
    if unavailable_groups := groups & _errors_by_group.keys():
        raise SerializationError(_errors_by_group[min(unavailable_groups)])
    return frozenset((ObservationKind.OPTIONS, group) for group in groups).union(
        list_configuration_subjects(groups)
    )


def _pack_changes(package: str, configuration: str, storage: Options) -> dict[str, PackedOptions]:
    store = OPTION_STORES[package]
    options = store.list_options(storage)
    defaults = _list_defaults(package, configuration, frozenset(options))
    changes = subtract_options(dict.fromkeys(defaults) | options, defaults)
    if package == "matplotlib" and type(name := changes.get("image.cmap")) is str:
        colormaps = sys.modules["matplotlib"].colormaps
        if name in colormaps and name not in colormaps._builtin_cmaps:
            changes["image.cmap"] = AddedColormap(name, colormaps[name])
    keys = sorted(itertools.filterfalse(re.compile(store.client_pattern).match, changes))
    # A run that restores every cell has no changed option, and no other use for the serializer's modules.
    packed = _pack_options(store, {key: changes[key] for key in keys}) if keys else {}
    if not _has_user_code(changes):  # Its globals may change.
        _captured[package, configuration] = (copy_containers(storage), packed)
    return packed


def _pack_options(store: OptionStore, options: Options) -> dict[str, PackedOptions]:
    from recell.fingerprint.values import hash_value, serialize

    groups: dict[str, Options] = {}
    for key, value in options.items():
        try:
            serialize(value)
        except SerializationError as error:
            value = UnavailableOption(str(error))
        groups.setdefault(store.get_group(key), {})[key] = value
    return {
        group: PackedOptions(hash_value(items), msgspec.msgpack.encode(serialize(items).frames))
        for group, items in groups.items()
    }


def _has_user_code(value: object) -> bool:
    return any(map(_has_user_code, value.values())) if isinstance(value, dict) else is_unaudited_code(value)


def _unpack_options(packed: PackedOptions) -> Options:
    from recell.fingerprint.values import deserialize

    return dict(deserialize(msgspec.msgpack.decode(packed.data, type=list[bytearray])))


@functools.cache
def _list_defaults(package: str, configuration: str, keys: frozenset[str]) -> Options:
    """`keys` only key the cache. An import can add options with their defaults."""
    return list_defaults(package, {package: configuration})
