"""Drives Dask's local callbacks, such as `dask.diagnostics.ProgressBar`, with the tasks of a submission."""

from collections.abc import Sequence
from typing import Any

from dask.callbacks import local_callbacks, unpack_callbacks

from recell.client.dask.futures import has_failed
from recell.client.refs import Ref, RefList


def report_progress(refs: Sequence[Ref]) -> None:
    """If any callback is active, wait for `refs` in order, up to the first that fails.

    The keys that callbacks receive are not the graph's, and each result is None.
    """
    with local_callbacks() as callbacks:
        if not callbacks:
            return
        start, start_state, pretask, posttask, finish = unpack_callbacks(callbacks)
        graph = {(ref.column.name, index): None for index, ref in enumerate(refs)}
        state: dict[str, Any] = {name: set() for name in ("ready", "running", "finished", "released")}
        state |= {"waiting": dict(graph), "dependencies": dict.fromkeys(graph, ()), "cache": {}}
        _call_each(start, graph)
        _call_each(start_state, graph, state)
        try:
            for key, ref in zip(list(state["waiting"]), refs, strict=True):
                _call_each(pretask, key, graph, state)
                RefList([ref]).wait()
                if has_failed(ref):
                    break
                del state["waiting"][key]
                state["finished"].add(key)
                _call_each(posttask, key, None, graph, state, 0)
        finally:
            _call_each(finish, graph, state, bool(state["waiting"]))


def _call_each(functions: Sequence[Any], *arguments: Any) -> None:
    for function in functions:
        function(*arguments)
