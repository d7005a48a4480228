"""Binds the parts of a loaded group that come from the cells which `--from-cell` took from a checkpoint."""

import contextlib
from collections.abc import Iterator

from recell.fingerprint.input_binding import bind_inputs, get_continued_binding, inherited_pickles
from recell.formats.content import ContentStore
from recell.formats.context_variables import use_value
from recell.formats.module_names import get_package
from recell.notebook.records import CONTINUED_CHECKPOINT
from recell.notebook.state import Binding, Origin


@contextlib.contextmanager
def bind_group(origin: Origin, store: ContentStore) -> Iterator[None]:
    """Prepare for loading a group of `origin`.

    A later cell that executed in the continuation has saved which of its parts are bound. One that was
    restored from a plain run has not. Its stores are bound if it used a lazy value of the checkpoint, and
    so are the segments that such a value has too.
    """
    is_plain = (
        get_continued_binding()
        and not origin.inputs
        and all(item.read.name != CONTINUED_CHECKPOINT for item in origin.record.dependencies)
    )
    if not (is_plain and (sources := _find_continued_sources(origin))):
        with origin.bind_values():
            yield
        return
    payloads = store.get([item.group.content for item in sources if item.group.content])
    pickles = [bytes(frames[0]) for frames in payloads]
    with bind_inputs(get_continued_binding()), use_value(inherited_pickles, pickles):
        yield


def _find_continued_sources(origin: Origin) -> list[Binding]:
    """Return the lazy groups of the checkpoint that `origin` read, directly or through other lazy groups."""
    found: set[Binding] = set()
    pending = [origin]
    while pending:
        for binding in set(filter(_is_lazy, pending.pop().list_inputs())) - found:
            found.add(binding)
            pending += [binding.origin] * (binding.origin.inputs is None)
    return [item for item in found if item.origin.inputs]


def _is_lazy(binding: Binding) -> bool:
    modules = (module for variable in binding.group.variables.values() for module in variable.modules)
    return not {"dask", "zarr"}.isdisjoint(map(get_package, modules))
