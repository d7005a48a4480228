"""The libraries that a server imports for one notebook, and the runs that may use them.

The deferred imports of restored cells may happen at any time before their first use. A server performs those
of the first cells under the same hooks, only earlier. If such a cell executes, or imports something else,
the run continues in a process without libraries.
"""

import ast
import contextlib
import importlib
import itertools
import os
import re
import sys
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import TYPE_CHECKING, Any

from recell.formats.module_names import get_package
from recell.libraries.packages import DEFERRED_PACKAGES, is_audited
from recell.notebook.cell_sequence import Step, enter_notebook_directory
from recell.notebook.cell_source import CellSource
from recell.notebook.preloading.entropy import ImportEntropy
from recell.notebook.preloading.inheritance import copy_variables, replace_variables
from recell.notebook.process.settings import ProcessSettings, is_process_setting
from recell.notebook.records import CellRecord, ReadKind
from recell.notebook.replay.lineage import is_state_setting
from recell.notebook.spools import Spool
from recell.tracing.environment.library_graph import take_imports

if TYPE_CHECKING:
    from recell.notebook.ipython.headless_shell import HeadlessShell
    from recell.notebook.ipython.tracked_shell import TrackedShell
    from recell.notebook.preloading.import_inputs import ImportInputs

# Their import draws the id that tells the futures of two processes apart.
DISTRIBUTED_MODULES = ("distributed", "dask.distributed")
# By a module of a variable, what creating and saving that variable has imported, and loading it will.
_COLLECTION_MODULES = {
    "dask.array": ("dask.array", "fsspec.implementations.local"),
    "dask.dataframe": ("dask.dataframe",),
}
# The modules of recell that a server imports, each with all the libraries that it needs.
SUPPORT_MODULES = {
    **{f"fingerprint.adapters.{name}": (name,) for name in ("matplotlib", "numpy", "pandas", "xarray")},
    **dict.fromkeys(
        ("client.dask.evaluation", "client.dask.layers.arrays"), _COLLECTION_MODULES["dask.array"]
    ),
}


def list_preloadable_modules(steps: Iterable[Step]) -> tuple[str, ...]:
    """Return the deferred imports of the first cells with any, and the _COLLECTION_MODULES of any variable.

    The list ends at whatever could affect an import.
    """
    names: dict[str, None] = {}
    is_past_imports = False
    for step in steps:
        record = step.cell.record
        if record.volatile_reasons:
            break
        is_past_imports |= bool(names) and not record.imports
        has_changes = record.is_setup or any(
            is_process_setting(name) or is_state_setting(name) for name in record.settings
        )
        leading_imports = iterate_leading_imports(step.origin.source) if has_changes else ()
        leading_names = {name for module, members in leading_imports for name in (module, *members)}
        local_names = {item.partition(" ")[0] for item in record.list_reads(ReadKind.LOCAL_MODULE)}
        for item in (item for item in record.imports if not item.accessors):
            package = get_package(item.module)
            if item.is_replayed or item.environment or package in local_names or not is_audited(package):
                return tuple(names)
            if is_past_imports or item.module.startswith(DISTRIBUTED_MODULES):
                continue
            if package in DEFERRED_PACKAGES and (item.module in leading_names or not has_changes):
                names[item.module] = None
        if has_changes:
            break
        if names and not _has_dask_options(step.origin.state.settings | record.settings):
            names |= dict.fromkeys(_list_collection_modules(record))
    return tuple(names)


def _has_dask_options(settings: dict[str, bytes]) -> bool:
    """Some, such as `array.query-planning`, are read at import. Those of `Client()` are not."""
    return any(re.match(r"(dask|fsspec) (?!recell ).*options/", name) for name in settings)


def _list_collection_modules(record: CellRecord) -> list[str]:
    used_names = {
        name for group in record.groups for item in group.variables.values() for name in item.modules
    }
    used_names = {".".join(name.split(".")[:2]) for name in used_names}
    return [name for key, names in _COLLECTION_MODULES.items() if key in used_names for name in names]


class PreloadedLibraries:
    """Construction starts the shell and the hooks for the notebook at `path`, and imports `module_names`."""

    is_interactive = False

    def __init__(self, path: str, module_names: tuple[str, ...], inputs: "ImportInputs") -> None:
        from recell.notebook.cell_recorder import prepare_interpreter

        self.path, self.module_names, self.inputs = path, module_names, inputs
        initial_path, directory = list(sys.path), os.path.dirname(path)
        enter_notebook_directory(directory)
        search_path, variables = list(sys.path), copy_variables()
        self._entropy, self.can_fork = ImportEntropy(), True
        with self._open_shell(inputs) as shell:
            interpreter = prepare_interpreter(
                shell, directory, ProcessSettings(directory), self.is_interactive
            )
            interpreter.preload_modules(module_names, inputs.record_accesses(), self._entropy.record_draws())
            self.can_fork &= not _import_support_modules()
            take_imports()  # Otherwise the first cell of each fork would.
        # pandas imports numexpr, whose pool a fork would lose. A size of 1 stops its threads.
        numexpr = sys.modules.get("numexpr")
        self._numexpr_thread_count = numexpr.set_num_threads(1) if numexpr else 0
        self.can_fork &= sys.path == search_path and not self._entropy.unknown_draws
        self._initial_path = initial_path
        self._changed_variables = {
            name: (variables.get(name), value) for name, value in copy_variables().items() - variables.items()
        }

    def prepare_fork(self) -> None:
        """Is called in a new cell process."""
        sys.path[:] = self._initial_path  # The run connects before it enters the notebook's directory.
        self._entropy.renew_generators()
        if self._numexpr_thread_count:
            sys.modules["numexpr"].set_num_threads(self._numexpr_thread_count)

    def attach_shell(
        self, on_message: Callable[[str, dict[str, Any]], None], spools: Sequence[Spool]
    ) -> "HeadlessShell":
        self._shell.attach_process(on_message, spools)
        return self._shell

    def matches_steps(self, restored_steps: Sequence[Step]) -> bool:
        """The server checked its inputs before `restored_steps` put their files in place."""
        if any(step.cell.entry.effects for step in restored_steps) and self.inputs.has_changed_user_file():
            return False
        return list_preloadable_modules(restored_steps)[: len(self.module_names)] == self.module_names

    def apply_variables(self) -> None:
        """Set the variables that the imports have set, except those that a restored cell has set since."""
        variables = copy_variables()
        for name, (previous_value, value) in self._changed_variables.items():
            if variables.get(name) == previous_value:
                variables[name] = value
        replace_variables(variables)

    @contextlib.contextmanager
    def _open_shell(self, inputs: "ImportInputs") -> Iterator["TrackedShell"]:
        """Yield the shell of the forks, in the context that the imports need. May clear `can_fork`."""
        from recell.notebook.ipython.headless_shell import HeadlessShell

        spools = [Spool.create(), Spool.create()]
        self._shell = HeadlessShell.create(lambda message_type, content: None, spools)
        inputs.add_path(getattr(self._shell.profile_dir, "location", None))
        with self._shell.capture_streams():
            yield self._shell
        for spool in spools:
            spool.file.close()


def _import_support_modules() -> list[str]:
    """Return the other modules that they have imported, which a cell might have configured first."""
    earlier_names = set(sys.modules)
    for name, library_names in SUPPORT_MODULES.items():
        if earlier_names.issuperset(library_names):
            importlib.import_module(f"recell.{name}")
    return [name for name in sys.modules.keys() - earlier_names if get_package(name) != "recell"]


def iterate_leading_imports(source: str) -> Iterator[tuple[str, list[str]]]:
    """Yield the modules that `source` imports before any other statement, and their possible submodules."""
    statements = CellSource(source.replace("%matplotlib inline", "")).list_statements()
    for node in itertools.takewhile(lambda node: isinstance(node, ast.Import | ast.ImportFrom), statements):
        if isinstance(node, ast.ImportFrom):
            yield node.module or "", [f"{node.module}.{alias.name}" for alias in node.names]
        elif isinstance(node, ast.Import):
            yield from ((alias.name, []) for alias in node.names)
