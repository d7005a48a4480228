"""Checks a background computation of a `distributed.Client` before that client returns any further result.

A result may derive from the computation through futures that only the scheduler knows, so every gather
counts. All methods run on the client's event loop.
"""

import asyncio
import weakref
from collections.abc import Callable
from typing import Any

from recell.formats.errors import InputChangedError

_watches: "weakref.WeakKeyDictionary[Any, set[_FutureWatch]]" = weakref.WeakKeyDictionary()


class _FutureWatch:
    def __init__(self, futures: list[Any], check_inputs: Callable[[], object]) -> None:
        self.futures = futures
        self.error: InputChangedError | None = None
        self._check_inputs = check_inputs

    def update_error(self) -> None:
        if self.error is None and any(future.done() for future in self.futures):
            try:
                self._check_inputs()
            except InputChangedError as error:
                self.error = error


def watch_futures(client: Any, futures: list[Any], check_inputs: Callable[[], object]) -> None:
    """Call `check_inputs`, which may raise InputChangedError, at each gather and once `futures` are done."""

    async def check_at_end(watches: set[_FutureWatch]) -> None:
        await asyncio.gather(*(future._state.wait() for future in futures))
        watch.update_error()
        if watch.error is None:
            watches.discard(watch)

    watch = _FutureWatch(futures, check_inputs)
    _watches.setdefault(client, set()).add(watch)
    client.loop.add_callback(check_at_end, _watches[client])


async def gather_checked(original: Any, client: Any, /, *args: Any, **kwargs: Any) -> Any:
    """Wrap `Client._gather`. A failed computation is cancelled, with all that depends on it."""
    watches = set(_watches.get(client, ()))  # A concurrent gather may report and discard one of these.
    results = await original(client, *args, **kwargs)
    for watch in watches.union(_watches.get(client, ())):
        watch.update_error()
        if watch.error:
            await client.cancel(watch.futures, asynchronous=True, msg=str(watch.error))
            _watches[client].discard(watch)
            raise watch.error
    return results


async def get_checked_result(original: Any, future: Any, /, raiseit: bool = True) -> Any:
    """Wrap `Future._result`. `as_completed` passes `raiseit=False`, and hangs if the call raises."""
    try:
        return await original(future, raiseit)
    except InputChangedError as error:
        if raiseit:
            raise
        # This detaches the future's state, which the scheduler's reports would otherwise overwrite.
        await future.client.cancel([future], asynchronous=True, msg=str(error))
        future._state.set_error(error, error.__traceback__)
        return await original(future, raiseit)
