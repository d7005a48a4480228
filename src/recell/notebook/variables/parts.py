"""Depending on one entry of a dictionary, or on one function of a local module, instead of on all of it.

This needs a proof that the cell saw nothing else. Each load of the variable must be an instruction of the
cell's own code, and the next instructions must select a constant key or an attribute. No other operation then
ever gets the value itself. Any other access makes the cell depend on the whole: one by a function of another
cell, by `globals()`, by a library, or by the serializer of a task. So does a change to the variable.
"""

import collections
import dis
from collections.abc import Iterable
from types import CodeType, FrameType, ModuleType
from typing import Any

from recell.fingerprint.code_analysis import iterate_code
from recell.fingerprint.modules import is_local_module
from recell.formats.digest import Digest
from recell.notebook.records import Variable
from recell.notebook.state import State
from recell.notebook.variables.bytecode import GLOBAL_LOADS, find_code_names
from recell.notebook.variables.value_description import describe_value

# Each part is hashed by itself, so a larger value, which is data and not configuration, has no parts.
MAX_PART_COUNT = 100
MAX_DIVIDED_SIZE = 2**14


def hash_variable_parts(value: Any, variable: Variable, namespace: dict[str, Any]) -> dict[str, Digest]:
    """Return `Variable.parts` for `value`."""
    if variable.error or variable.size > MAX_DIVIDED_SIZE:
        return {}
    if type(value) is dict and all(type(key) is str for key in value):
        parts = {f"[{key!r}]": item for key, item in value.items()}
    elif type(value) is ModuleType and is_local_module(value.__name__):
        parts = {f".{name}": item for name, item in vars(value).items() if not name.startswith("_")}
    else:
        return {}
    if not 1 < len(parts) <= MAX_PART_COUNT:
        return {}
    descriptions = {selector: describe_value(part, namespace) for selector, part in parts.items()}
    # Separate digests do not show what two parts share.
    counts = collections.Counter(
        key for item in descriptions.values() for key in item.objects | item.borrowed
    )
    return {
        selector: item.variable.digest
        for selector, item in descriptions.items()
        if not (item.variable.error or item.indexes)
        and all(counts[key] == 1 for key in item.objects | item.borrowed)
    }


class PartReads:
    """The reads of a cell that started from `state`. `candidates` have so far been read only in parts."""

    def __init__(self, state: State) -> None:
        self.candidates: set[str] = set()
        self._state = state
        self._whole_names = set(state.callback_names)
        self._code_objects: dict[int, CodeType] = {}
        self._selectors: dict[str, set[str]] = {}

    def add_code(self, code: CodeType) -> None:
        self._code_objects.update((id(item), item) for item in iterate_code(code))
        for name, selectors in find_code_names(code).selectors.items():
            self._selectors.setdefault(name, set()).update(selectors)

    def add_variables(self, names: Iterable[str]) -> None:
        """Account for the first reads of `names`."""
        for name in names:
            if variable := self._state.get_variable(name):
                if variable.parts and name not in self._whole_names:
                    self.candidates.add(name)
                self.add_whole_reads(variable.global_names)

    def add_load(self, name: str, frame: FrameType | None) -> None:
        """Account for a lookup of `name` in the namespace, which `frame` made."""
        if not (
            frame
            and id(frame.f_code) in self._code_objects
            and dis.opname[frame.f_code.co_code[frame.f_lasti]] in GLOBAL_LOADS
        ):
            self.add_whole_reads([name])

    def add_whole_reads(self, names: list[str]) -> None:
        self._whole_names.update(names)
        self.candidates.difference_update(names)

    def get_selectors(self, names: set[str]) -> dict[str, set[str]]:
        """Return the parts that were read of each of `names` of which nothing else was."""
        return {
            name: selectors
            for name in names & self.candidates
            if (selectors := self._selectors.get(name))
            and selectors <= self._state.bindings[name].group.variables[name].parts.keys()
        }
