"""Naming a cell's reads of local modules so that each name leads to the file that was loaded."""

import json
import os
import sys
from collections.abc import Iterable
from typing import NamedTuple

from recell.notebook.libraries.local_modules import find_source_path, search_source_path
from recell.notebook.process.settings import ProcessSettings

# Unlike a read without a search path, one with this ignores `sys.modules`.
_UNCHANGED_SEARCH_PATH = "[]"


class ModuleLoad(NamedTuple):
    """An import of `name` found the file `path`. `search_path` is `describe_search_path()` at that time.

    `assigned_variables` has the state of each environment variable that its cell had set or deleted by then.
    """

    name: str
    path: str
    search_path: str
    assigned_variables: list[bytes]


class ModuleReads:
    """The names of the LOCAL_MODULE reads of the stopped cell `source`, which made `loads`.

    `import_paths` has the search path of each module that the cell's final settings would not find.
    """

    def __init__(self, settings: ProcessSettings, source: str, loads: Iterable[ModuleLoad]) -> None:
        self.import_paths: dict[str, str] = {}
        self._base, self._source, self._loads = settings.get_search_base(), source, list(loads)
        self._final_search_path = settings.describe_search_path()
        self._search_results: dict[tuple[str, str, str], bool] = {}

    def list_read_names(self, module_names: Iterable[str]) -> set[str]:
        """Return the reads for the cell's loads, and for the other `module_names` that it could import."""
        read_names = set()
        for name, path, search_path, _ in self._loads:
            search_path = self._select_search_path(name, path, self._convert_temporary_entries(search_path))
            self.import_paths.pop(name, None)
            if not self._is_found(name, path, self._final_search_path):
                self.import_paths[name] = search_path
            if path != find_source_path(name):  # A later import has replaced it.
                search_path = search_path or _UNCHANGED_SEARCH_PATH
            read_names.add(f"{name} {search_path}".rstrip())
        for name in set(module_names).difference(load.name for load in self._loads):
            search_path = self._final_search_path
            if name in sys.modules and (loaded_path := find_source_path(name)):
                search_path = self._select_search_path(name, loaded_path, search_path)
            read_names.add(f"{name} {search_path}".rstrip())
        return read_names

    def _select_search_path(self, name: str, path: str, search_path: str) -> str:
        """Return `search_path` if it leads to `path`, else the directory of `path` if that does, else ""."""
        if self._is_found(name, path, search_path):
            return search_path
        depth = name.count(".") + 1 + os.path.basename(path).startswith("__init__.")
        search_path = json.dumps([(True, self._make_relative(path.rsplit(os.sep, depth)[0] or os.sep))])
        return search_path if self._is_found(name, path, search_path) else ""

    def _is_found(self, name: str, path: str, search_path: str) -> bool:
        """One search answers for all modules in the directory of a package."""
        key = name.rpartition(".")[0] or name, os.path.dirname(path), search_path
        if key not in self._search_results:
            found_path = search_source_path(name, search_path or _UNCHANGED_SEARCH_PATH, self._base)
            self._search_results[key] = os.path.normpath(found_path or "") == os.path.normpath(path)
        return self._search_results[key]

    def _convert_temporary_entries(self, search_path: str) -> str:
        """`%run` adds an absolute path, which is another one in a copy of the project."""
        entries = [
            (is_first, entry if entry in sys.path else self._make_relative(entry))
            for is_first, entry in json.loads(search_path or _UNCHANGED_SEARCH_PATH)
        ]
        return json.dumps(entries) if entries else ""

    def _make_relative(self, entry: str) -> str:
        is_literal = not os.path.isabs(entry) or entry in self._source
        return entry if is_literal else os.path.relpath(entry, self._base.directory)
