"""The callbacks that user code has given to futures and event loops, and that have not run yet."""

import functools
from collections.abc import Callable
from typing import Any

from recell.tracing.hooks.callers import is_user_call
from recell.tracing.hooks.patching import Function, wrap_permanently

# Each method, with the position of the callback among its arguments after `self`.
_REGISTRATION_METHODS = (
    ("asyncio.base_events", "BaseEventLoop.call_at", 1),
    ("asyncio.base_events", "BaseEventLoop.call_later", 1),
    ("asyncio.base_events", "BaseEventLoop.call_soon", 0),
    ("concurrent.futures._base", "Future.add_done_callback", 0),
    ("recell.client.dask.futures", "Future.add_done_callback", 0),
    ("recell.client.refs", "Ref.add_done_callback", 0),
)


class PendingCallbacks:
    """There is one per process."""

    def __init__(self) -> None:
        # By the wrapper that was registered instead: the callback and its arguments.
        self._calls: dict[Function, tuple[Any, ...]] = {}
        self._cancellation_tests: dict[Function, Callable[[], bool]] = {}
        for module_name, name, position in _REGISTRATION_METHODS:
            wrap_permanently(module_name, name, functools.partial(self._register_callback, position))

    def list_objects(self) -> list[object]:
        """Return the callbacks that may still run, or are running, and their arguments."""
        for wrapper, is_cancelled in list(self._cancellation_tests.items()):
            if wrapper not in self._calls or is_cancelled():
                self._calls.pop(wrapper, None)
                del self._cancellation_tests[wrapper]
        return [item for call in list(self._calls.values()) for item in call]

    def _register_callback(
        self, position: int, original: Function, owner: Any, /, *arguments: Any, **keywords: Any
    ) -> Any:
        if not is_user_call({__name__}):
            return original(owner, *arguments, **keywords)
        if name := next(filter(keywords.__contains__, ("callback", "fn")), None):
            callback = keywords[name]
        elif not callable(callback := arguments[position] if position < len(arguments) else None):
            return original(owner, *arguments, **keywords)

        def call_callback(*values: Any) -> Any:
            try:
                return callback(*values)
            finally:
                self._calls.pop(call_callback, None)

        self._calls[call_callback] = (callback, *arguments[position + 1 :])
        if name:
            keywords[name] = call_callback
        else:
            arguments = (*arguments[:position], call_callback, *arguments[position + 1 :])
        try:
            handle = original(owner, *arguments, **keywords)
        except BaseException:
            self._calls.pop(call_callback, None)
            raise
        if handle is not None:
            self._cancellation_tests[call_callback] = lambda: handle.cancelled() or owner.is_closed()
        return handle
