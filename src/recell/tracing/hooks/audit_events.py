"""The kernel's one audit hook. Each hook adds about 130 ns to every audited operation, such as `id()`."""

import contextlib
import sys
from collections.abc import Callable, Iterator
from typing import Any

_handlers: dict[str, list[Callable[..., None]]] = {}


def set_audit_handler(event: str, handler: Callable[..., None]) -> None:
    """Call `handler` with the arguments of each `event`. The frame that raised it is at depth 2."""
    if not _handlers:
        sys.addaudithook(_dispatch_event)
    _handlers.setdefault(event, []).append(handler)


@contextlib.contextmanager
def use_audit_handler(event: str, handler: Callable[..., None]) -> Iterator[None]:
    """Also call `handler` for each `event` meanwhile. `set_audit_handler` must have installed the hook."""
    (handlers := _handlers.setdefault(event, [])).append(handler)
    try:
        yield
    finally:
        handlers.remove(handler)


def _dispatch_event(event: str, arguments: tuple[Any, ...]) -> None:
    if event in _handlers:
        for handler in _handlers[event]:
            handler(*arguments)
