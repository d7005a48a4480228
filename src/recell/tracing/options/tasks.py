"""The library options that a client has set and its tasks adopt, such as `xr.set_options` and `rcParams`.

They travel in the view, by group, as differences from the defaults. A task observes the groups that it used.
"""

import functools
import itertools
import re
from collections.abc import Mapping
from typing import NamedTuple

import msgspec

from recell.formats.errors import SerializationError
from recell.formats.trace import ObservationKind, PackedOptions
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

# Importing dask.dataframe sets this, so it would depend on what the client and the worker have loaded.
_FIXED_OPTIONS: dict[str, Options] = {"pandas": {"compute.use_numexpr": False}}

# For each store, a copy of its storage and the result of packing that.
_captured: dict[OptionStore, tuple[Options, dict[str, PackedOptions]]] = {}
# In a task process, the error of a task that uses each group with an UnavailableOption.
_errors_by_group: dict[str, str] = {}


class UnavailableOption(NamedTuple):
    """Stands for the value of an option that could not be serialized for `reason`."""

    reason: str


def capture_options() -> dict[str, PackedOptions]:
    """Return the changed options of the loaded libraries, by group. The caller suspends tracing."""
    options: dict[str, PackedOptions] = {}
    for store in OPTION_STORES.values():
        if (storage := store.find_storage()) is not None:
            is_packed = store in _captured and is_equal(storage, _captured[store][0])
            options |= _captured[store][1] if is_packed else _pack_changes(store, storage)
    return options


class TaskOptions:
    """Keeps the libraries of a task process, also those that it imports later, at a client's options."""

    def __init__(self) -> None:
        self._options: Mapping[str, PackedOptions] = {}
        self._replaced: dict[str, Options] = {}
        monitor.install_option_hooks()
        for package in OPTION_STORES:
            call_after_import(package, lambda module: self._apply_options(module.__name__))

    def adopt_options(self, options: Mapping[str, PackedOptions]) -> None:
        if options != self._options:
            self._options = options
            _errors_by_group.clear()
            for package in OPTION_STORES:
                self._apply_options(package)

    def _apply_options(self, package: str) -> None:
        store, values = OPTION_STORES[package], dict(_FIXED_OPTIONS.get(package, {}))
        if (storage := store.find_storage()) is None:
            return
        for group, packed in self._options.items():
            for key, value in _unpack_options(packed).items() if group.startswith(f"{package} ") else ():
                if type(value) is UnavailableOption:
                    _errors_by_group[group] = f"The task needs the {package} option {key!r}. {value.reason}"
                else:
                    values[key] = value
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
    return frozenset((ObservationKind.OPTIONS, group) for group in groups)


def _pack_changes(store: OptionStore, storage: Options) -> dict[str, PackedOptions]:
    options = store.list_options(storage)
    changes = subtract_options(options, _list_defaults(store, frozenset(options)))
    keys = sorted(itertools.filterfalse(re.compile(store.client_pattern).match, changes))
    # A run that restores every cell has no changed option, and no other use for the serializer's modules.
    packed = _pack_options(store, {key: changes[key] for key in keys}) if keys else {}
    if not _has_user_code(changes):  # Its globals may change.
        _captured[store] = (copy_containers(storage), packed)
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
def _list_defaults(store: OptionStore, keys: frozenset[str]) -> Options:
    """`keys` only key the cache. An import can add options with their defaults."""
    return store.list_defaults()
