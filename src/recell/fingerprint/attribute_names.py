"""The attributes that code can access, on whatever object."""

import dis
import functools
from collections.abc import Iterator
from dataclasses import dataclass, field
from types import CodeType

from recell.fingerprint.code_analysis import analyze_code, iterate_code
from recell.formats.instructions import iterate_instructions

# With these, code can access an attribute whose name it computes.
_REFLECTIVE_NAMES = frozenset(
    {"__dict__", "__getattribute__", "attrgetter", "getattr", "getmembers", "setattr", "vars"}
)
# Code that only removes items, as in `library.cache.clear()`, says nothing about those that are added later.
_MUTATING_METHODS = frozenset({"add", "append", "extend", "insert", "setdefault", "update"})


@dataclass
class AttributeNames:
    """`accessed` includes `stored`, which are assigned or deleted on another object than `self`.

    `mutated` are the attributes and globals that hold a container in which the code stores items.
    `stored_paths` are the targets of statements like `a.b.c = value`.
    """

    accessed: set[str] = field(default_factory=set)
    stored: set[str] = field(default_factory=set)
    mutated: set[str] = field(default_factory=set)
    global_names: set[str] = field(default_factory=set)
    stored_paths: set[tuple[str, ...]] = field(default_factory=set)

    def add_names(self, other: "AttributeNames") -> None:
        self.accessed |= other.accessed
        self.stored |= other.stored
        self.mutated |= other.mutated
        self.global_names |= other.global_names
        self.stored_paths |= other.stored_paths

    def is_reflective(self) -> bool:
        return not _REFLECTIVE_NAMES.isdisjoint(self.accessed)


@functools.lru_cache(maxsize=1024)
def find_attribute_names(code: CodeType) -> AttributeNames:
    """Analyze `code` and the code nested in it. The result is cached and must not be modified."""
    names = AttributeNames(global_names=analyze_code(code).global_names)
    for nested in iterate_code(code):
        names.stored_paths.update(tuple(path) for _, path in iterate_stored_paths(nested))
        previous_argument: object = None
        # By the position at which an expression starts, the last name that it has loaded.
        last_names: dict[object, str] = {}
        for instruction in iterate_instructions(nested):
            operation, argument = instruction.opname, instruction.argval
            start = instruction.positions and (instruction.positions.lineno, instruction.positions.col_offset)
            is_load = operation.startswith("LOAD_") and instruction.opcode in dis.hasname
            if operation == "STORE_SUBSCR" or (is_load and argument in _MUTATING_METHODS):
                names.mutated.update([last_names[start]] if start in last_names else ())
            elif is_load:
                last_names[start] = argument
            if operation in ("STORE_ATTR", "DELETE_ATTR"):
                # Python 3.13 loads two locals with one instruction.
                owner = previous_argument[-1] if type(previous_argument) is tuple else previous_argument
                names.stored.update([argument] * (owner != "self"))
            elif operation in ("LOAD_ATTR", "LOAD_METHOD", "IMPORT_FROM"):
                names.accessed.add(argument)
            previous_argument = argument
        if reflective_names := _REFLECTIVE_NAMES.intersection(nested.co_names):
            names.accessed |= reflective_names | {item for item in nested.co_consts if type(item) is str}
    names.accessed |= names.stored
    return names


def iterate_stored_paths(code: CodeType) -> Iterator[tuple[int, list[str]]]:
    """Yield the offset of each statement of `code` like `a.b.c = value`, with the names in its target."""
    names: list[str] = []
    for item in iterate_instructions(code):
        if item.opname == "STORE_ATTR" and names:
            yield item.offset, [*names, item.argval]
        if item.opname in ("LOAD_NAME", "LOAD_GLOBAL"):
            names = [item.argval]
        elif item.opname != "EXTENDED_ARG":
            names = [*names, item.argval] if names and item.opname == "LOAD_ATTR" else []
