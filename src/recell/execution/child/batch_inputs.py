"""Loads the function and the arguments of the tasks in one batch."""

import contextlib
import io
import itertools
import pickle
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

from recell.execution.child.argument_cache import argument_cache
from recell.execution.child.channel import RunBatch
from recell.execution.child.worker_store import WorkerStore
from recell.execution.messages import TaskGroup
from recell.fingerprint.atoms import ATOM_ENCODERS
from recell.fingerprint.private_frames import join_function_frames
from recell.fingerprint.values import deserialize, deserialize_inline
from recell.formats.arguments import Argument, Composite, fill_template
from recell.formats.cached_property import cached_property
from recell.formats.content import Content, is_stored
from recell.formats.digest import Buffer


class _DataUnpickler(pickle.Unpickler):
    def find_class(self, module_name: str, name: str) -> Any:
        raise pickle.UnpicklingError(f"Only a task may load {module_name}.{name}")


class BatchInputs:
    """No task sees another's change to an argument.

    Atoms are loaded up front. Between two tasks that takes ten times as long, because the processor's caches
    are cold (journal/task-overhead.md).
    """

    def __init__(self, group: TaskGroup, batch: RunBatch, store: WorkerStore) -> None:
        self._store = store
        self._group = group
        self._contents = batch.contents
        if batch.group_data:
            argument_cache.clear()
        arguments = itertools.chain(group.shared_keywords.values(), *batch.argument_lists)
        contents = set()
        for argument in arguments:
            if isinstance(argument, Composite):
                contents.update(argument.inputs)
            else:
                contents.add(argument)
        self._atoms = _load_atoms(itertools.filterfalse(is_stored, contents))

    def load_arguments(self, arguments: Sequence[Argument]) -> tuple[list[Any], dict[str, Any]]:
        """Return the positional and keyword values of the call with `arguments`."""
        values, keywords = list(map(self._load_argument, arguments, itertools.count())), {}
        for name, argument in self._group.shared_keywords.items():
            keywords[name] = self._load_argument(argument, name)
        if names := self._group.call_keywords:
            keywords.update(zip(names, values[-len(names) :], strict=True))
            del values[-len(names) :]
        return values, keywords

    def get_frames(self, content: Content) -> list[Buffer]:
        return (
            self._store.load_frames(content, self._contents[content]) if is_stored(content) else [content[1:]]
        )

    def get_function_frames(self) -> list[Buffer]:
        return join_function_frames(self._group.private_function_part, self.get_frames(self._group.function))

    @cached_property
    def _function_pickle(self) -> Buffer:
        return self.get_function_frames()[0]

    def iterate_pickles(self, arguments: Sequence[Argument]) -> Iterator[Buffer]:
        """Yield the first frame of the function and of every input of the call with `arguments`."""
        yield self._function_pickle
        for item in (*arguments, *self._group.shared_keywords.values()):
            contents = [item.template, *item.inputs] if isinstance(item, Composite) else [item]
            yield from (self.get_frames(content)[0] for content in contents)

    def _load_argument(self, argument: Argument, parameter: int | str | None = None) -> Any:
        if not isinstance(argument, bytes):
            atoms = self._atoms
            inputs = [atoms[item] if item in atoms else self._load_argument(item) for item in argument.inputs]
            return fill_template(self._load_argument(argument.template), inputs)
        if argument in self._atoms:
            return self._atoms[argument]
        if is_stored(argument):
            if parameter is not None:
                return argument_cache.load_argument(parameter, argument, self._load_argument)
            return deserialize(self.get_frames(argument))
        return deserialize_inline((argument,))[0]


def _load_atoms(contents: Iterable[Content]) -> dict[Content, object]:
    atoms = {}
    for content in contents:
        with contextlib.suppress(pickle.UnpicklingError):
            if type(value := _DataUnpickler(io.BytesIO(content[1:])).load()) in ATOM_ENCODERS:
                atoms[content] = value
    return atoms
