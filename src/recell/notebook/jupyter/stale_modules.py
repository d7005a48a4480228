"""Local modules whose code or data in the kernel's process is not what its steps describe.

`recell run` starts a new process instead. A kernel unloads the modules that only discarded cells imported. A
cell that can use any other stale module is volatile, because a fresh run would give it another one.
"""

import sys
from collections.abc import Iterable, Sequence

from recell.formats.digest import Digest
from recell.formats.volatility import VolatileReason
from recell.notebook.cell_sequence import Step
from recell.notebook.interpreter_state import InterpreterState
from recell.notebook.libraries.local_modules import find_import_closure
from recell.notebook.records import CellRecord, ReadKind, get_owner_module
from recell.notebook.state import State
from recell.tracing.environment.library_graph import find_usage, list_libraries


class StaleModules:
    """`startup_names` are the local modules that were imported before the kernel observed anything."""

    def __init__(self, interpreter: InterpreterState, startup_names: Iterable[str]) -> None:
        self._interpreter = interpreter
        self._startup_names = set(startup_names)
        # The external variables that discarded cells wrote.
        self._written_names: set[str] = set()
        # For each module that could not be unloaded, the record of the discarded cell that imported it.
        self._importers: dict[str, Digest] = {}

    def discard_steps(self, steps: Sequence[Step], state: State) -> None:
        """Account for `steps`, which followed `state` and were removed."""
        modules = self._interpreter.modules
        names = modules.list_unknown_modules(state)
        if state.cell_count:
            names &= {item.module for step in steps for item in step.cell.record.imports}
        pinned_names = names & self._find_pinned_modules(names)
        for step in steps:
            self._written_names.update(filter(get_owner_module, step.cell.record.list_written_names()))
            for name in pinned_names.intersection(item.module for item in step.cell.record.imports):
                self._importers.setdefault(name, step.cell.entry.result)
        modules.unload_modules(sorted(names - pinned_names, reverse=True))
        self._written_names = {name for name in self._written_names if get_owner_module(name) in sys.modules}

    def list_volatile_reasons(
        self, record: CellRecord, steps: Sequence[Step], state: State
    ) -> list[VolatileReason]:
        """Return why `record`, which executed after `steps` in `state`, may differ from a fresh run."""
        results = {step.cell.entry.result for step in steps} if self._importers else set()
        causes = {
            get_owner_module(name): "a discarded cell changed; use %recell update or restart the kernel"
            for name in self._written_names - state.bindings.keys()
        }
        causes |= dict.fromkeys(
            self._interpreter.modules.edited_names,
            "was edited and reloaded; use %recell update or restart the kernel",
        )
        causes |= dict.fromkeys(self._startup_names, "IPython's startup code imported")
        used_names = {name.partition(" ")[0] for name in record.list_reads(ReadKind.LOCAL_MODULE)}
        used_names.update(record.list_reads(ReadKind.NAMES))
        for name, result in self._importers.items():
            if result not in results:
                causes[name] = "a discarded cell imported; restart the kernel"
                used_names.update({name} & self._interpreter.libraries.patching_modules)
        return [
            VolatileReason(f"can use module {name}, which {causes[name]}")
            for name in sorted(used_names & causes.keys())
        ]

    def _find_pinned_modules(self, names: set[str]) -> set[str]:
        """Return the modules that a second import would not replace, with those that they import."""
        interpreter = self._interpreter
        return find_import_closure(
            {
                *(name for name in names if interpreter.modules.is_opaque(name.partition(".")[0])),
                *interpreter.libraries.patching_modules,
                *interpreter.background_work.local_modules,
                *find_usage(list_libraries()).local_modules,
                *self._startup_names,
            }
        )
