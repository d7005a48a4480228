"""Library options as settings. Each one that differs from its value at import is the setting `group/key`.

A cell depends on whole groups, but only on those that it used: changing how tables print must not invalidate
the cells that only compute, or those that only set another option.

A variable may hold the mutable value of an option, and a cell may change the option through it. Such a
variable is replayed, and the option then gets the replay's object instead of a loaded copy of equal content.
"""

import contextlib
import functools
import numbers
import os
import re
import sys
from collections.abc import Callable, Iterable, Iterator, Set
from typing import Any

from recell.client.refs import Ref, RefList
from recell.formats.errors import SerializationError
from recell.formats.trace import Observation, ObservationKind
from recell.libraries.import_hooks import call_after_import
from recell.libraries.option_stores import OPTION_STORES, Options, copy_containers, is_equal, subtract_options
from recell.notebook.dependencies import resolve_reads
from recell.notebook.process.known_text import is_known_text
from recell.notebook.records import CellRecord, Read, ReadKind
from recell.notebook.state import State
from recell.notebook.variables.packed_values import pack_values, unpack_values
from recell.notebook.variables.value_description import describe_value, search_references
from recell.tracing.environment.library_graph import add_registered_modules
from recell.tracing.hooks.patching import Function, wrap_function
from recell.tracing.library_state.nodes import ATOM_TYPES
from recell.tracing.options import monitor
from recell.tracing.options.configuration import list_defaults
from recell.tracing.scope import suspend_tracing

# Ignoring an error only hides a warning, so most cells depend on the other modes alone.
NUMPY_ERROR_OPTIONS = "numpy error options"
_NUMPY_HANDLING_OPTIONS = "numpy error handling options"
# These take any key, and often have credentials. Only the keys that match have a known, harmless meaning.
_PUBLIC_KEYS = {
    "dask": re.compile(
        r"(array|bag|dataframe|optimization|recell|tokenize)\..*|temporary.directory|scheduler"
    ),
    "fsspec": re.compile(r"weakref_instance_cache"),
}


def add_task_options(record: CellRecord, state: State, observations: set[Observation]) -> None:
    """Replace the `observations` of options, which a cell's tasks made, by dependencies on `state`."""
    observations -= (options := {item for item in observations if item.kind is ObservationKind.OPTIONS})
    dependencies = resolve_reads(state, (Read(ReadKind.SETTING, item.subject) for item in options))
    record.dependencies = sorted({*record.dependencies, *dependencies}, key=lambda item: item.read)


class LibraryOptions:
    """Detects and restores changes to library options. There is one per process."""

    def __init__(self, namespace: dict[str, Any]) -> None:
        self._namespace = namespace
        self._defaults: dict[str, Options] = {}
        # By package, a copy of its storage, and its settings at that time.
        self._snapshots: dict[str, Options] = {}
        self._applied: dict[str, dict[str, bytes]] = {}
        # By package and key, the mutable value that a cell or a replay assigned last.
        self._assigned_values: dict[tuple[str, str], object] = {}
        # By package and key, the digest of each value that cannot be saved.
        self._unsaved_digests: dict[tuple[str, str], bytes] = {}
        monitor.install_option_hooks()
        for function_name in ("geterr", "seterr"):
            wrap_function("numpy", function_name, _read_error_modes)
        for package in OPTION_STORES:
            call_after_import(package, functools.partial(self._handle_import, package))

    def apply_settings(self, settings: dict[str, bytes], resets_options: bool = False) -> None:
        """`resets_options` also reverts the changes since the last call, as by repeated imports."""
        expected: dict[str, dict[str, bytes]] = {package: {} for package in list(self._snapshots)}
        for name, value in settings.items():
            if " options/" in name:
                expected.setdefault(name.partition(" ")[0], {})[name] = value
        for package, items in expected.items():
            is_outdated = resets_options and not is_equal(
                OPTION_STORES[package].find_storage(), self._snapshots.get(package)
            )
            if is_outdated or items != self._applied.get(package, {}):
                __import__(package)
                values = (unpack_values(value, self._namespace) for value in items.values())
                options = {key: item for value in values for key, item in value.items()}
                self._set_options(package, options)
                self._register_modules(package, options)
                self._applied[package] = items
        monitor.clear_accesses()

    @contextlib.contextmanager
    def use_settings(self, settings: dict[str, bytes]) -> Iterator[None]:
        """Apply `settings` temporarily. Changes that were not captured yet are restored as well."""
        applied, snapshots = dict(self._applied), dict(self._snapshots)
        present = {package: OPTION_STORES[package].read_options() for package in snapshots}
        accesses = set(monitor.read_options), set(monitor.assigned_options)
        with monitor.ignore_accesses():
            try:
                self.apply_settings(settings, resets_options=True)
                initial = {package: OPTION_STORES[package].read_live_options() for package in self._snapshots}
                yield
                for package, options in initial.items():
                    items = OPTION_STORES[package].read_live_options().items()
                    self._record_assignments(
                        package, [key for key, value in items if value is not options.get(key)]
                    )
            finally:
                for package in list(self._snapshots):
                    self._set_options(package, present.get(package, {}))
                self._applied, self._snapshots = applied, self._snapshots | snapshots
                monitor.read_options.update(accesses[0])
                monitor.assigned_options.update(accesses[1])

    def list_used_groups(self, packages: Set[str]) -> set[str]:
        """Return the groups on which the running cell, which could reach `packages`, depends."""
        groups = monitor.list_groups(monitor.list_used_options(packages), packages)
        return groups | {_NUMPY_HANDLING_OPTIONS} if "numpy" in packages else groups

    def list_held_objects(self) -> dict[int, object]:
        """Return, by id, the mutable objects in the options that the notebook has set."""
        objects: dict[int, object] = {}
        for package, snapshot in list(self._snapshots.items()):
            store, keys = OPTION_STORES[package], self._list_applied_values(package).keys() | set()
            if not is_equal(storage := store.find_storage(), snapshot):
                keys.update(subtract_options(store.list_options(storage), store.list_options(snapshot)))
            options = store.list_live_options(storage) if keys else {}
            for key in keys & options.keys():
                objects |= _find_mutable_objects(options[key])
        return objects

    def capture_changes(self, source: str, report_unsaved: Callable[[str], None]) -> dict[str, bytes]:
        """Return the settings that the cell `source` assigned. `report_unsaved` gets why one is missing.

        Call it before `list_used_groups`. An assignment that was not observed counts as a use of the group,
        because another one may have left no trace by assigning the present value.
        """
        changes: dict[str, bytes] = {}
        for package, snapshot in list(self._snapshots.items()):
            store = OPTION_STORES[package]
            assigned_keys = {key for owner, key in list(monitor.assigned_options) if owner == package}
            mutated_keys = self._find_mutated_keys(package) - assigned_keys
            if is_equal(storage := store.find_storage(), snapshot) and not (assigned_keys or mutated_keys):
                continue
            self._snapshots[package] = copy_containers(storage)
            previous, options = store.list_options(snapshot), store.list_options(storage)
            defaults = self._get_defaults(package, options := dict.fromkeys(previous) | options)
            changed_keys = subtract_options(options, defaults | previous).keys() | mutated_keys
            self._record_assignments(package, changed_keys | assigned_keys)
            monitor.read_options.update((package, key) for key in changed_keys - assigned_keys)
            settings = {}
            for key in changed_keys | (assigned_keys & options.keys()):
                self._unsaved_digests.pop((package, key), None)
                try:
                    is_mutated = key in mutated_keys  # An unsaved value is its own default.
                    option = subtract_options({key: options[key]}, {} if is_mutated else defaults)
                    self._check_secrets(package, option, source)
                    packed = pack_values(option, self._namespace)
                    self._register_modules(package, option)
                except SerializationError as error:
                    report_unsaved(f"set a library option that cannot be saved ({error})")
                    packed, self._defaults[package][key] = b"", options[key]
                    self._unsaved_digests[package, key] = self._hash_option(options[key])
                settings[f"{store.get_group(key)}/{key}"] = packed
                if store.get_group(key) == NUMPY_ERROR_OPTIONS:
                    settings[f"{_NUMPY_HANDLING_OPTIONS}/{key}"] = b"" if options[key] == "ignore" else packed
            applied = self._applied.get(package, {}) | settings
            self._applied[package] = {name: value for name, value in applied.items() if value}
            changes |= settings
        return changes

    def _register_modules(self, package: str, options: Options) -> None:
        """A setting names a library's function, which an upgrade of that library leaves equal."""
        if values := [value for value in options.values() if type(value) not in ATOM_TYPES]:
            with suspend_tracing():
                add_registered_modules(package, describe_value(values, self._namespace).variable.modules)

    def _list_applied_values(self, package: str) -> dict[str, bytes]:
        return {name.partition("/")[2]: value for name, value in self._applied.get(package, {}).items()}

    def _find_mutated_keys(self, package: str) -> set[str]:
        """Return the options whose values hold a changed instance. A snapshot copies only containers."""
        applied = self._list_applied_values(package)
        digests = {key: digest for (owner, key), digest in self._unsaved_digests.items() if owner == package}
        options = OPTION_STORES[package].read_live_options() if applied or digests else {}
        return {
            key
            for key in applied.keys() & options.keys()
            if not {dict, list, set}.issuperset(map(type, _find_mutable_objects(options[key]).values()))
            and self._pack_content(key, options[key]) != applied[key]
        } | {
            key for key in digests.keys() & options.keys() if self._hash_option(options[key]) != digests[key]
        }

    def _hash_option(self, value: object) -> bytes:
        """Return b"" for a `value` that cannot change, or has no content to compare, as a thread pool."""
        if type(value) in ATOM_TYPES:
            return b""
        variable = describe_value(value, self._namespace).variable
        return b"" if variable.error else variable.digest

    def _record_assignments(self, package: str, keys: Iterable[str]) -> None:
        options = OPTION_STORES[package].read_live_options()
        for key in keys:
            if _find_mutable_objects(options.get(key)):
                self._assigned_values[package, key] = options[key]

    def _pack_content(self, key: str, value: object) -> bytes:
        """Return the setting of the option `key` with `value`, or b"" if it cannot be saved."""
        try:
            return pack_values({key: copy_containers(value)}, self._namespace)
        except SerializationError:
            return b""

    def _check_secrets(self, package: str, option: Options, source: str) -> None:
        """Raise SerializationError if `option` has text that neither `source` nor its saved value has."""
        for key, value in option.items() if package in _PUBLIC_KEYS else ():
            known_source = f"{source} {os.fsdecode(self._list_applied_values(package).get(key, b''))}"
            if not _PUBLIC_KEYS[package].fullmatch(key) and not _has_only_known_text(value, known_source):
                raise SerializationError(f"the value of {key!r} is not in its source, and may be a secret")

    def _set_options(self, package: str, options: Options) -> None:
        """Set `options`, and reset all others of `package`."""
        store = OPTION_STORES[package]
        store.set_options(self._get_defaults(package, store.read_options()) | options)
        for key, value in options.items():
            assigned = self._assigned_values.get((package, key))
            content = b"" if assigned is None else self._pack_content(key, assigned)
            if content and content == self._pack_content(key, value):
                store.write_option(sys.modules[store.module_name], key, assigned)
        self._snapshots[package] = copy_containers(store.find_storage())

    def _get_defaults(self, package: str, keys: Options) -> Options:
        """Return the defaults for `keys`, of which a later import or a cell may have added some."""
        defaults = self._defaults[package]
        if new_keys := keys.keys() - defaults.keys():
            with suspend_tracing():
                library_defaults = list_defaults(package)
            defaults |= {key: library_defaults.get(key) for key in new_keys}
        return {key: defaults[key] for key in keys}

    def _handle_import(self, package: str, module: object) -> None:
        self._defaults[package] = OPTION_STORES[package].read_options()
        self._snapshots[package] = copy_containers(OPTION_STORES[package].find_storage())


def _has_only_known_text(value: object, known_source: str) -> bool:
    if isinstance(value, str | bytes | os.PathLike):
        return is_known_text(os.fsdecode(value), known_source)
    if isinstance(value, dict):
        value = list(dict.items(value))
    if isinstance(value, list | tuple | set | frozenset):
        return all(_has_only_known_text(item, known_source) for item in value)
    # The content of a Ref is already in the store.
    return value is None or isinstance(value, numbers.Number | Ref | RefList)


def _find_mutable_objects(value: object) -> dict[int, object]:
    return {} if type(value) in ATOM_TYPES else search_references(value)[0]


def _read_error_modes(original: Function, *arguments: Any, **keywords: Any) -> Any:
    monitor.read_options.add(("numpy", "error.divide"))
    return original(*arguments, **keywords)
