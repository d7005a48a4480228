"""Choosing the libraries that the kernel watches, and separating the changes that imports make."""

import contextlib
import itertools
import os
import stat
import sys
import threading
from collections.abc import Callable, Collection, Iterable, Iterator
from importlib.machinery import ModuleSpec
from pathlib import PurePath
from types import CodeType, FrameType
from typing import Any, Protocol

from recell.fingerprint.attribute_names import find_attribute_names
from recell.fingerprint.library_objects import set_object_directory
from recell.fingerprint.modules import is_local_module, is_user_module
from recell.formats.module_names import get_package
from recell.formats.stopwatch import preparation_time
from recell.libraries.core import is_core
from recell.libraries.packages import (
    AUDITED_PACKAGES,
    ENGINE_PACKAGES,
    SELF_CONTAINED_PACKAGES,
    is_audited,
)
from recell.notebook.libraries.accessors import list_registered_accessors
from recell.notebook.libraries.internal_writes import InternalWrites
from recell.notebook.libraries.local_modules import expand_local_imports, list_imported_modules
from recell.notebook.libraries.names import get_library, is_trusted
from recell.notebook.libraries.objects import LibraryObjects
from recell.notebook.replay.lineage import get_state_setting, get_use_setting
from recell.tracing.environment.import_contexts import observe_imports
from recell.tracing.environment.library_graph import find_usage
from recell.tracing.hooks.entry_points import observe_entry_points
from recell.tracing.hooks.patching import Function, wrap_function
from recell.tracing.library_state.named_changes import user_names
from recell.tracing.library_state.nodes import Node
from recell.tracing.library_state.plugins import (
    ANY_HOST,
    Plugin,
    PluginCalls,
    plugins_by_host,
    record_import_patch,
    record_plugins,
)
from recell.tracing.library_state.sections import Change
from recell.tracing.library_state.setter_calls import install_setter_hooks, read_standard_library_settings
from recell.tracing.library_state.watch import IMPORT_EPOCH, LibraryWatch
from recell.tracing.scope import suspend_tracing

# These reach any package by its name.
_REFLECTIVE_PACKAGES = frozenset({"sys", "unittest"})
_DESCRIPTOR_WRITERS = ("ftruncate", "pwrite", "pwritev", "write", "writev")
_DATASET_WRITERS = (("rasterio", "open"), ("pyogrio.raw", "write"), ("pyogrio.raw", "write_arrow"))
_WATCH_PACKAGE = "recell.tracing.library_state"
_IMPORT_MACHINERY = (
    *("_frozen_importlib", "contextlib", "importlib"),
    *("recell.notebook.libraries.module_state", "recell.tracing", __name__),
)


class ChangeListener(Protocol):
    """Commits the changes to library state that the running code makes."""

    def commit_changes(self, packages: Iterable[str] | None = None) -> None:
        """Commit the changes so far to `packages`, by default to all."""

    def commit_import(self, module_name: str, changes: list[Change]) -> None:
        """Commit the `changes` that importing `module_name` made."""

    def record_accessors(self, module_name: str, accessors: list[str]) -> None:
        """Is called after importing `module_name` registered `accessors`."""


class RepeatedImports:
    """The listener while the imports of restored cells are repeated, whose changes are already recorded."""

    def __init__(self, objects: LibraryObjects) -> None:
        self._objects = objects

    def commit_changes(self, packages: Iterable[str] | None = None) -> None:
        self._objects.commit_changes(self._objects.watch.find_changes(packages), IMPORT_EPOCH)

    def commit_import(self, module_name: str, changes: list[Change]) -> None:
        self._objects.commit_changes(changes, IMPORT_EPOCH)

    def record_accessors(self, module_name: str, accessors: list[str]) -> None:
        pass


class LibraryTracker:
    """There is one per process. A package is watched from when notebook code can first reach it.

    `on_local_import` is called after each outermost import of a local module, before its importer continues.
    `has_written_descriptor` says that an unaudited library wrote to a file descriptor during the last cell.
    `patching_modules` are the local modules whose import changed a library.
    """

    def __init__(self, on_local_import: Callable[[], None]) -> None:
        self._on_local_import = on_local_import
        self.watch = LibraryWatch()
        self.objects = LibraryObjects(self.watch)
        self.internal_writes = InternalWrites(self.watch)
        self.has_written_descriptor = False
        self.has_absent_inputs: Callable[[], bool] = lambda: False
        self.patching_modules: set[str] = set()
        self._listener: ChangeListener | None = None
        self._module_count = 0
        self._used_packages: set[str] = set()
        self._recent_packages: set[str] = set()  # Those of the last cell, whose values were saved since.
        self._named_packages: set[str] = set()
        self._patch_links: dict[str, set[str]] = {}
        self._library_imports: list[str] = []
        self._importing_thread_id = 0
        self._local_imports: list[str] = []
        self._watches_nested_imports = False
        set_object_directory(self.objects)
        observe_imports(self._time_import)
        install_setter_hooks()
        observe_entry_points(record_plugins)
        for name in _DESCRIPTOR_WRITERS:
            wrap_function("os", name, self._write_descriptor)
        wrap_function("os", "set_blocking", self._set_blocking)
        for module_name, name in _DATASET_WRITERS:
            wrap_function(module_name, name, self._open_dataset)
        self.watch.add_probe("IPython", read_standard_library_settings)

    def watch_modules(self, module_names: Iterable[str]) -> None:
        """Watch the packages of `module_names`, which notebook code is about to use, and those they use."""
        self._used_packages.update(map(get_package, module_names))
        if packages := self._used_packages - self._named_packages:
            self._named_packages |= packages
            with suspend_tracing(), preparation_time:
                self._watch_packages({package for package in packages if not is_user_module(package)})
        else:
            self.watch.add_packages()  # Another thread may have imported modules.

    def add_code(self, code: CodeType, is_persistent: bool) -> None:
        """Is called before user `code` can run. If `is_persistent`, it may matter in any later cell too."""
        with preparation_time:
            self.internal_writes.add_code(code, is_persistent)
            user_names.add_names(find_attribute_names(code))

    def is_importing_local_module(self) -> bool:
        """A deferred import that the module causes runs on another thread, and is no part of it."""
        is_importing = bool(self._local_imports) and not self._library_imports
        return is_importing and threading.get_ident() == self._importing_thread_id

    def has_used_unaudited_package(self) -> bool:
        return not all(map(is_audited, self._used_packages))

    def find_reachable_packages(
        self, module_names: Iterable[str], uncalled_plugins: Collection[Plugin] = ()
    ) -> set[str]:
        """Return the packages of `module_names`, and the loaded ones that they use or reference."""
        reached, pending = set[str](), set(map(get_package, module_names))
        while pending:
            pending |= find_usage(frozenset(pending)).packages
            reached |= pending
            for package in list(pending):
                pending |= self.watch.find_referenced_packages(package)
                links = self._patch_links.get(package, ())
                pending.update(link for link in links if (package, link) not in uncalled_plugins)
            pending -= reached | ENGINE_PACKAGES
        return reached - ENGINE_PACKAGES

    def find_libraries(
        self, module_names: Iterable[str], uncalled_plugins: Collection[Plugin] = ()
    ) -> set[str]:
        """Return the libraries whose state code of `module_names` can reach, also through local modules."""
        return set(
            map(
                get_library,
                self.find_reachable_packages(expand_local_imports(module_names), uncalled_plugins),
            )
        )

    def list_untrusted_libraries(
        self, module_names: Iterable[str], uncalled_plugins: Collection[Plugin] = ()
    ) -> list[str]:
        """Return the libraries outside the core whose code `module_names` may run, their own first."""
        named = set(map(get_package, expand_local_imports(module_names)))
        plugins = self._find_plugins(named).difference(uncalled_plugins)
        packages = self.find_packages_outside(named | plugins, is_trusted, uncalled_plugins)
        # The data of a local module is saved like the notebook's variables.
        installed = (
            name for name in sorted(packages & named) + sorted(packages - named) if not is_local_module(name)
        )
        return list(dict.fromkeys(map(get_library, installed)))

    def list_lineages(self, module_names: Collection[str]) -> list[str]:
        """Return the settings whose lineages have to be replayed before code of `module_names` runs.

        A replay can fail if inputs are absent. A patch whose calls are counted is then assumed not to be
        called, and `find_missed_origins` rejects an execution that calls it.
        """
        with suspend_tracing():
            plugins = PluginCalls().find_uncalled_plugins() if self.has_absent_inputs() else ()
            return [
                *map(get_state_setting, self.find_libraries(module_names, plugins)),
                *map(get_use_setting, self.list_untrusted_libraries(module_names, plugins)),
            ]

    def find_packages_outside(
        self,
        module_names: Iterable[str],
        is_known: Callable[[str], bool],
        uncalled_plugins: Collection[Plugin] = (),
    ) -> set[str]:
        """Return the packages that `module_names` reach without passing through one that `is_known`."""
        found = set(itertools.filterfalse(is_known, map(get_package, module_names))) - ENGINE_PACKAGES
        reachable = self.find_reachable_packages(found, uncalled_plugins)
        known = frozenset(filter(is_known, reachable))
        pending = found | (reachable - find_usage(known).packages)
        while pending := pending - known:
            found |= pending
            pending = set().union(*map(self.watch.find_referenced_packages, pending)) & (reachable - found)
        return found

    def start_listening(self, listener: ChangeListener) -> None:
        """Report changes to `listener`, except those that loading and saving values have made."""
        has_new_modules = len(sys.modules) != self._module_count
        packages = (
            None
            if has_new_modules
            else itertools.filterfalse(is_core, self._recent_packages | self._used_packages - ENGINE_PACKAGES)
        )
        self.objects.commit_changes(self.watch.find_changes(packages), IMPORT_EPOCH)
        self._listener = listener

    def stop_listening(self, commits_changes: bool) -> None:
        listener, packages = self._listener, self._used_packages
        self._listener, self._used_packages, self._module_count = None, set(), len(sys.modules)
        if commits_changes and packages and listener is not None:
            self._recent_packages = packages - ENGINE_PACKAGES
            is_confined = packages <= SELF_CONTAINED_PACKAGES and packages.isdisjoint(_REFLECTIVE_PACKAGES)
            with suspend_tracing():
                listener.commit_changes(
                    filter(is_audited, self.watch.list_packages()) if is_confined else None
                )

    @contextlib.contextmanager
    def use_listener(self, listener: ChangeListener) -> Iterator[None]:
        """Let `listener` commit the changes made in this context."""
        previous = self._listener
        self._commit_changes()
        self.start_listening(listener)
        try:
            yield
        finally:
            self._commit_changes()
            self._listener, self._module_count = previous, len(sys.modules)

    def _write_descriptor(self, original: Function, /, *arguments: Any) -> Any:
        caller = get_package(dict.get(sys._getframe(2).f_globals, "__name__"))
        if not is_audited(caller):
            self.has_written_descriptor = True
            if arguments and not is_user_module(caller) and _is_unnamed_file(arguments[0]):
                self.internal_writes.report_change(caller)
        return original(*arguments)

    def _set_blocking(self, original: Function, descriptor: int, is_blocking: bool, /) -> Any:
        caller = get_package(dict.get(sys._getframe(2).f_globals, "__name__"))
        if not (is_audited(caller) or is_user_module(caller) or self._library_imports):
            self.internal_writes.add_descriptor(caller, descriptor)
        return original(descriptor, is_blocking)

    def _open_dataset(self, original: Function, /, *arguments: Any, **keywords: Any) -> Any:
        """GDAL keeps the files below /vsimem/ in its own memory, and makes no system call for them."""
        texts = [str(item) for item in (*arguments, *keywords.values()) if isinstance(item, str | PurePath)]
        package = get_package(original.__module__)
        is_write = package != "rasterio" or not {"r+", "w", "w+"}.isdisjoint(texts)
        if is_write and any("/vsimem/" in text for text in texts):
            self.internal_writes.report_change(package)
        return original(*arguments, **keywords)

    def _find_plugins(self, packages: set[str]) -> set[str]:
        """Return the unaudited packages whose code the libraries that `packages` reach may call."""
        if not plugins_by_host:
            return set()
        hosts = self.find_reachable_packages(packages) | {ANY_HOST}
        return set[str]().union(*(plugins_by_host[host] for host in hosts & plugins_by_host.keys()))

    def _commit_changes(self) -> None:
        if self._listener is not None:
            with suspend_tracing():
                if not self._local_imports:
                    self._listener.commit_changes()
                elif changes := self.watch.find_changes():
                    self.patching_modules.add(self._local_imports[0])
                    self.objects.assignments.record_changes(changes)
                    self._listener.commit_import(self._local_imports[0], changes)

    def _prepare_library_import(self, importer: str) -> set[Node]:
        """Commit the changes before an import by `importer`, and return the nodes that stay uncommitted.

        A library imports in the middle of a call, when a setting may be changed only temporarily.
        """
        with suspend_tracing():
            if self._listener is None or self._local_imports or is_user_module(importer):
                self._commit_changes()
                return set()
            self._listener.commit_changes(itertools.filterfalse(is_audited, self.watch.list_packages()))
            return {
                change.node
                for change in self.watch.find_changes(filter(is_audited, self.watch.list_packages()))
            }

    def _commit_library_import(
        self, name: str, can_patch: bool, pending_nodes: set[Node], listener: ChangeListener
    ) -> None:
        package, patches, accessors = get_package(name), [], []
        for change in self.watch.find_changes():
            if change.node in pending_nodes:
                continue
            # A cell that uses an accessor depends on its import directly.
            accessors += (registered := list_registered_accessors(change))
            if registered or not can_patch or change.node.package == name:
                self.objects.commit_changes([change], IMPORT_EPOCH)
            else:
                patches.append(change)
                items = change.difference.assigned_items
                if not is_audited(package):
                    record_import_patch(change.node.package, package, [*items, *items.values()])
                self._patch_links.setdefault(change.node.package, set()).add(package)
                self._patch_links.setdefault(package, set()).add(change.node.package)
        if accessors:
            listener.record_accessors(name, accessors)
        if patches:
            listener.commit_import(name, patches)

    def _watch_packages(self, packages: set[str]) -> None:
        if not packages & sys.modules.keys() <= SELF_CONTAINED_PACKAGES - {"unittest"}:  # It patches by name.
            self._watch_audited_packages()
        self.watch.add_packages(packages)
        while unwatched := [
            package
            for package in self.find_packages_outside(packages, is_audited)
            if not (self.watch.has_package(package) or is_user_module(package))
        ]:
            self.watch.add_packages(unwatched)

    def _watch_audited_packages(self) -> None:
        """Is called before code runs that may configure or patch any of them."""
        self.watch.add_packages(AUDITED_PACKAGES)

    @contextlib.contextmanager
    def _time_import(self, spec: ModuleSpec) -> Iterator[None]:
        with preparation_time, self._observe_import(spec):
            yield

    def _observe_import(self, spec: ModuleSpec) -> contextlib.AbstractContextManager[None]:
        name = spec.name
        if self._library_imports:
            return self._observe_nested_import(name)
        with suspend_tracing():
            if is_local_module(name):
                self.watch_modules(list_imported_modules(name))
                return self._observe_local_import(name)
            return self._observe_library_import(name, spec.submodule_search_locations is not None)

    @contextlib.contextmanager
    def _observe_local_import(self, name: str) -> Iterator[None]:
        if not self._local_imports:
            self._commit_changes()
        self._local_imports.append(name)
        self._importing_thread_id = threading.get_ident()
        try:
            yield
        finally:
            if len(self._local_imports) == 1:
                self._commit_changes()
            self._local_imports.pop()
        if not self._local_imports:
            self._on_local_import()

    @contextlib.contextmanager
    def _observe_library_import(self, name: str, is_package: bool) -> Iterator[None]:
        """Unless it `is_package`, a module that an unaudited library imports during a call is part of it."""
        package, importer = get_package(name), _find_importer()
        if importer == _WATCH_PACKAGE or package == "recell":
            self._watches_nested_imports = False
            with self._observe_nested_import(name), self.internal_writes.exclude_import():
                yield
            return
        is_direct = importer == "recell" or is_user_module(importer)
        is_watched = is_direct or not is_audited(importer)
        can_patch = package not in SELF_CONTAINED_PACKAGES and (
            is_direct or name == package or not is_audited(package)
        )
        is_separate = can_patch or is_package or (is_direct and importer != "recell")
        is_separate |= is_audited(package) and package == importer and self.watch.has_package(package)
        pending_nodes = self._prepare_library_import(importer) if is_separate else set()
        if can_patch and is_watched:
            self._watch_audited_packages()
        self._watches_nested_imports = can_patch and is_watched
        self._library_imports.append(package)
        try:
            with self.internal_writes.exclude_import():
                yield
        finally:
            with suspend_tracing():
                if is_separate and self._listener is not None:
                    self._commit_library_import(
                        name,
                        can_patch and (is_watched or not is_audited(package)),
                        pending_nodes,
                        self._listener,
                    )
                self._watch_packages({package} if can_patch and is_watched else set())
                if is_user_module(importer):
                    self.internal_writes.take_snapshots()
            self._library_imports.pop()

    @contextlib.contextmanager
    def _observe_nested_import(self, name: str) -> Iterator[None]:
        package, importing_package = get_package(name), next(reversed(self._library_imports), "recell")
        self._library_imports.append(package)
        try:
            yield
        finally:
            can_patch = importing_package != package and importing_package not in SELF_CONTAINED_PACKAGES
            if can_patch and self._watches_nested_imports and not is_user_module(package):
                with suspend_tracing():
                    self.watch.add_packages([] if any(map(is_audited, self._library_imports)) else [package])
            self._library_imports.pop()


def _is_unnamed_file(descriptor: int) -> bool:
    """Return whether `descriptor` has data that no path leads to, so that no read of it is an input."""
    with suspend_tracing():
        status = os.fstat(descriptor)
    return descriptor > 2 and (stat.S_ISFIFO(status.st_mode) or not status.st_nlink)


def _find_importer() -> str:
    """Return the package that requested the import in progress, or _WATCH_PACKAGE if it is running."""
    frame: FrameType | None = sys._getframe(2)
    importer = ""
    while frame is not None:
        name = str(dict.get(frame.f_globals, "__name__", "__main__"))
        if name.startswith(_WATCH_PACKAGE):
            return _WATCH_PACKAGE
        if not (importer or name.startswith(_IMPORT_MACHINERY)):
            importer = get_package(name)
        frame = frame.f_back
    return importer or "__main__"
