"""The `sys.argv` of a task process and of its pools. Those import this module, so it imports little."""

import os
import sys
from collections.abc import Callable
from typing import Any


def _observe_method(method: Callable[..., Any]) -> Any:
    def call_method(arguments: "ObservedArguments", *operands: Any) -> Any:
        is_program_name = method is list.__getitem__ and operands == (0,)
        if not is_program_name:
            arguments.record_read()
        return method(arguments, *operands)

    return call_method


class ObservedArguments(list[str]):
    """Reports each read beyond the program name to the tracer, by a probe of `note_path`."""

    note_path = ""

    __add__ = _observe_method(list.__add__)
    __contains__ = _observe_method(list.__contains__)
    __eq__ = _observe_method(list.__eq__)
    __getitem__ = _observe_method(list.__getitem__)
    __iter__ = _observe_method(list.__iter__)
    __len__ = _observe_method(list.__len__)
    __ne__ = _observe_method(list.__ne__)
    __radd__ = _observe_method(lambda arguments, other: other + list.copy(arguments))
    __repr__ = _observe_method(list.__repr__)
    __reversed__ = _observe_method(list.__reversed__)
    copy = _observe_method(list.copy)
    count = _observe_method(list.count)
    index = _observe_method(list.index)
    pop = _observe_method(list.pop)
    remove = _observe_method(list.remove)

    def record_read(self, is_serialized: bool = False) -> None:
        os.access(self.note_path, os.F_OK)

    def __reduce_ex__(self, protocol: object) -> tuple[Any, ...]:
        if _is_starting_interpreter():  # The child reports its own reads.
            return ObservedArguments, (list.copy(self),), {"note_path": self.note_path}
        self.record_read(is_serialized=True)
        return list, (list.copy(self),)

    def __bool__(self) -> bool:
        return list.__len__(self) > 0


def _is_starting_interpreter() -> bool:
    """Return whether this thread pickles the initial data of a child that runs `sys.executable`."""
    context, spawn = map(sys.modules.get, ("multiprocessing.context", "multiprocessing.spawn"))
    if context is None or context.get_spawning_popen() is None:
        return False
    return spawn is None or os.fsdecode(spawn.get_executable()) == sys.executable
