"""The kernel's one audit hook. Each hook adds about 130 ns to every audited operation, such as `id()`."""

import sys
from collections.abc import Callable
from typing import Any

_handlers: dict[str, Callable[..., None]] = {}


def set_audit_handler(event: str, handler: Callable[..., None]) -> None:
    """Call `handler` with the arguments of each `event`. The frame that raised it is at depth 2."""
    if not _handlers:
        sys.addaudithook(_dispatch_event)
    _handlers[event] = handler


def _dispatch_event(event: str, arguments: tuple[Any, ...]) -> None:
    if event in _handlers:
        _handlers[event](*arguments)
