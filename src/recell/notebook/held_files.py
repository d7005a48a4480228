"""Loads a restored variable before a cell unlinks a file that the variable's original would have open.

Variables are otherwise loaded at their first read, when the file's path may no longer lead to its content.
"""

import contextlib
import functools
import os
import threading

from recell.fingerprint.open_handles import DATASET_FILE_PREFIX, OPEN_FILE_PREFIX
from recell.formats.cached_property import cached_property
from recell.formats.content import get_size
from recell.formats.errors import ContentMissingError, SerializationError
from recell.formats.module_names import get_package
from recell.notebook.released_datasets import ReleasedDatasets
from recell.notebook.replay.replayer import Replayer
from recell.notebook.restored_datasets import mark_variable_loading
from recell.notebook.state import Binding
from recell.notebook.variables.access_tracker import AccessTracker
from recell.notebook.variables.live_variables import LiveVariables
from recell.notebook.variables.value_description import search_references
from recell.tracing.hooks.callers import is_library_import
from recell.tracing.locations.paths import PathMapper, iterate_ancestors
from recell.tracing.view import capture_view

# Few programs unlink such a file, so a larger group is not loaded for them.
_MAX_SPECULATIVE_SIZE = 4 * 2**20


class FileHolders:
    """Serves the cell that `tracker` observes. `directory` is the notebook's."""

    def __init__(
        self, variables: LiveVariables, replayer: Replayer, tracker: AccessTracker, directory: str
    ) -> None:
        self.written_names = tracker.writes
        self._variables, self._replayer, self._directory = variables, replayer, directory
        self._attempted_groups: set[Binding] = set()
        self._released = ReleasedDatasets(variables, tracker.writes)

    def close_released_files(self) -> None:
        if not self._variables.is_replay and threading.current_thread() is threading.main_thread():
            self._released.close_files()

    def load_holders(self, paths: set[str] | None) -> None:
        """Load the groups that hold a file in the trees `paths`, or any file if `paths` is None."""
        variables, replayer = self._variables, self._replayer
        if (
            variables.is_replay
            or is_library_import()
            or threading.current_thread() is not threading.main_thread()
        ):
            return
        holders = self._holders_by_tree
        for binding in (item for path in paths or holders for item in holders.get(path, ())):
            if (
                binding in self._attempted_groups
                or variables.is_loaded(binding)
                or self.written_names.issuperset(variables.state.list_members(binding))
                or (paths is None and get_size(binding.group.content) > _MAX_SPECULATIVE_SIZE)
            ):
                continue
            self._attempted_groups.add(binding)
            # A failure matters only if the variable is read.
            with contextlib.suppress(ContentMissingError), replayer.suppress_failure():
                variables.load_stored_group(binding, self.written_names)
        for path in paths or ():
            for binding in filter(variables.is_loaded, holders.get(path, ())):
                self._load_layers(binding, path)

    def _load_layers(self, binding: Binding, tree: str) -> None:
        """A chunked dataset's file managers exist only in its loaded layers."""
        variables, members = self._variables, binding.group.variables.values()
        if {"dask", "xarray"} <= {get_package(name) for item in members for name in item.modules}:
            from recell.client.dask.layers.open_layers import load_reading_layers

            objects = search_references(list(variables.get_groups()[binding].values()))[0].values()
            with contextlib.suppress(ContentMissingError, SerializationError), mark_variable_loading():
                load_reading_layers(objects, {tree}, lambda: binding in variables.state.bindings.values())

    @cached_property
    def _holders_by_tree(self) -> dict[str, dict[Binding, None]]:
        """The groups, by the physical path of each file and of its parents."""
        variables, mapper = self._variables, PathMapper(capture_view(self._directory))
        resolve_path = functools.cache(os.path.realpath)
        holders: dict[str, dict[Binding, None]] = {}
        for binding in dict.fromkeys(variables.state.bindings.values()):
            members = binding.group.variables.values()
            if any(item.error or item.has_notebook_code for item in members):
                continue
            for key in (key for item in members for key in item.global_names):
                for prefix in filter(key.startswith, (OPEN_FILE_PREFIX, DATASET_FILE_PREFIX)):
                    if path := mapper.to_path(key.removeprefix(prefix)):
                        for tree in (path := resolve_path(path), *iterate_ancestors(path)):
                            holders.setdefault(tree, {})[binding] = None
        return holders
