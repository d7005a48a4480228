"""Recording which variables running code reads and writes.

Accesses are observed one by one until a statement exhausts its budget, as a hot loop does. The tracker
then counts every global that the cell's code names as read, and lets the namespace run at native speed.
Observation resumes when code inspects a frame, asks the shell for the namespace or executes new code. It does
not stop while user code can reach the namespace in another way.
"""

import enum
import sys
from collections.abc import Iterable
from types import CodeType
from typing import final

from recell.fingerprint.code_analysis import SUBCLASSES
from recell.notebook.variables.bytecode import find_code_names
from recell.notebook.variables.live_variables import LiveVariables, is_tracked_name
from recell.notebook.variables.namespace import Namespace
from recell.notebook.variables.part_reads import PartReads
from recell.tracing.library_state.owners import find_defining_package
from recell.tracing.library_state.plugins import Plugin

STATEMENT_ACCESS_BUDGET = 2000
RESUMED_ACCESS_BUDGET = 200

# Code that uses these can reach any variable without an event that would resume observation.
_INTROSPECTION_NAMES = frozenset({"globals", "locals", "vars", "dir"})
_INTROSPECTION_ATTRIBUTES = frozenset({"__globals__", "f_globals", "f_locals"})


class PassiveListener:
    """Presents the namespace as a plain dictionary, to IPython's own bookkeeping."""

    namespace: Namespace

    def handle_read(self, name: str) -> None:
        pass

    def handle_write(self, name: str) -> None:
        pass

    def handle_probe(self, name: str) -> bool:
        return name in self.namespace

    def handle_listing(self) -> list[str]:
        return list(self.namespace.copy_values())

    def resume_observing(self, budget: int = 0) -> None:
        pass


@final  # The hooks of interpreter_state.py compare the exact type of the listener.
class AccessTracker:
    """The namespace's listener during one cell. It loads each variable at its first read.

    `reads` and `probes` have the names whose earlier value or presence was used, unbound ones included.
    `used_names` are those that code loaded, even after binding them, and not only a task's serializer.
    `used_packages` define their values at that time. The core called `plugin_packages` for the cell.
    `attributes` and `imports` have what the executed code names; `outer_imports` omits function bodies.
    """

    def __init__(self, variables: LiveVariables) -> None:
        self.reads: set[str] = set()
        self.probes: set[str] = set()
        self.writes: set[str] = set()
        self.used_names: set[str] = set()
        self.used_packages: set[str] = set()
        self.plugin_packages: set[str] = set()
        self.uncalled_plugins: set[Plugin] = set()  # Assigned when the cell ends.
        self.parts = PartReads(variables.state, variables.namespace)
        self.lists_names = False
        self.is_replay = False
        self.attributes: set[str] = set()
        self.imports: set[str] = set()
        self.outer_imports: dict[str, None] = {}
        self._variables, variables.is_accessed = variables, True
        self._namespace = variables.namespace
        self._accessed: set[str] = set()
        self._deferred_names = set(filter(str.isidentifier, variables.state.callback_names))
        self._has_set_traps = False
        self._needs_observation = False
        self._searched_read_count = -1
        self._budget = STATEMENT_ACCESS_BUDGET

    @classmethod
    def create_for_replay(cls, variables: LiveVariables, thread_names: set[str]) -> "AccessTracker":
        """Return a tracker that loads nothing for `thread_names`, which keep their present values."""
        tracker, namespace = cls(variables), variables.namespace
        tracker.is_replay = True
        tracker._accessed |= thread_names
        tracker._needs_observation = bool(namespace.thread_values or namespace.private_names)
        return tracker

    def handle_read(self, name: str) -> None:
        if name in self.parts.candidates or name not in self._accessed:
            budget = self._budget  # Obtaining a frame resumes observation.
            self.parts.add_load(name, sys._getframe(1).f_back)
            self._budget = budget
        if name not in self.used_names:
            if name not in self._accessed:
                self._load_variables([name])
            if not _is_read_by_serializer():
                self.used_names.add(name)
                if type(value := self._namespace.get(name)) is not enum.EnumType:
                    self.used_packages.add(find_defining_package(value))
            return
        self._budget -= 1
        if self._budget < 0:
            self._stop_observing()

    def handle_write(self, name: str) -> None:
        if name not in self.writes:
            self._variables.reclaim_arrays([name])
            if name not in self.reads:
                self._variables.release_value(name)
            self.writes.add(name)
            self._accessed.add(name)
            return
        self.parts.rebound_names.add(name)
        self._budget -= 1
        if self._budget < 0:
            self._stop_observing()

    def handle_probe(self, name: str) -> bool:
        if name in self._accessed:
            return name in self._namespace
        self.probes.add(name)
        return name in self._namespace or name in self._variables.state.bindings

    def handle_listing(self) -> list[str]:
        self.lists_names = True
        present = self._namespace.copy_values()
        inherited = [name for name in self._variables.state.list_names() if self.handle_probe(name)]
        shell_names = [name for name in present if not is_tracked_name(name)]
        return list(dict.fromkeys([*shell_names, *inherited, *present]))

    def read_variables(self, names: Iterable[str]) -> None:
        """Record and load `names`, and the globals of the notebook functions that they hold."""
        self.parts.add_whole_reads(names := list(names))
        self._load_variables(names)

    def _load_variables(self, names: Iterable[str]) -> None:
        closure = self._variables.state.find_global_closure(names, self._accessed)
        self._variables.state.wait_until_saved(closure)
        self._variables.load_variables(closure, self.writes)
        self._variables.lend_arrays(closure)
        if "resize" in self.attributes:
            self._variables.copy_lent_arrays()
        self.parts.add_variables(closure)
        self.reads |= closure
        self._accessed |= closure
        self._needs_observation |= not _INTROSPECTION_NAMES.isdisjoint(closure)
        if SUBCLASSES in closure:
            self.read_variables(self.handle_listing())

    def handle_code(self, code: CodeType, has_separate_locals: bool) -> None:
        """Account for `code`, which is about to execute."""
        names = find_code_names(code)
        self._variables.imports.complete_imports(names.imports)
        self.parts.add_code(code)
        self.attributes |= names.attributes
        self.imports.update(names.imports)
        self.outer_imports |= dict.fromkeys(names.outer_imports)
        self._deferred_names |= names.accessed
        self._needs_observation |= not _INTROSPECTION_ATTRIBUTES.isdisjoint(names.attributes)
        self._needs_observation |= any(name.endswith(".*") for name in names.imports)
        if SUBCLASSES in names.attributes:
            self.read_variables(self.handle_listing())
        self.resume_observing(STATEMENT_ACCESS_BUDGET)
        self._use_unobserved(
            names.unobservable | names.outer_loads if has_separate_locals else names.unobservable
        )

    def resume_observing(self, budget: int = RESUMED_ACCESS_BUDGET) -> None:
        if self._budget < budget:
            self._budget = budget
        self._namespace.set_observed(True)

    def read_named_globals(self) -> None:
        """Count as read every global that the cell's code names, before it runs unobserved."""
        names, self._deferred_names = self._deferred_names, set()
        if names:
            self._use_unobserved(names | self.used_names)

    def observe_native_reads(self) -> None:
        """Is called before code runs that may look variables up without the namespace's methods."""
        if not self._has_set_traps:
            self._has_set_traps = True
            self._namespace.set_traps(set(self._variables.state.list_names()) - self._accessed)

    def load_functions(self) -> None:
        """Load the notebook's functions for a process pool, unless the cell names the one that it runs."""
        state, self.parts.has_forked = self._variables.state, True
        names = {name for name, variable in state.get_variables().items() if variable.has_notebook_code}
        if names.isdisjoint(self.reads):
            self._variables.load_variables(state.find_global_closure(names, self._accessed), self.writes)

    def _use_unobserved(self, names: set[str]) -> None:
        self._load_variables(names)
        self.used_names |= self._variables.state.find_global_closure(names) & self._accessed

    def _stop_observing(self) -> None:
        self.read_named_globals()
        holders = self._namespace.holders
        self._needs_observation |= holders.has_silent_reader
        # Loading a variable may replay the cell that stored the namespace.
        if not self._needs_observation and self._searched_read_count != len(self.reads):
            self._searched_read_count = len(self.reads)
            self._needs_observation = holders.has_user_holder()
        if self._needs_observation:
            self._budget = sys.maxsize
        else:
            self._budget = -1
            self._namespace.set_observed(False)


def _is_read_by_serializer() -> bool:
    frame = sys._getframe(2)
    while frame.f_back and dict.get(frame.f_globals, "__name__") == Namespace.__module__:
        frame = frame.f_back
    return str(dict.get(frame.f_globals, "__name__")).startswith("recell.fingerprint.")
