"""Avoiding the system calls that CPython makes for deep call stacks.

CPython keeps frames in chunks of 16 KiB. It maps and unmaps a chunk whenever the stack crosses the end
of one, which a loop at that depth does in every call. See journal/edit-latency.md.
"""

from collections.abc import Callable
from typing import Any, TypeVar

T = TypeVar("T")


def call_with_large_stack(function: Callable[..., T], *arguments: Any, **keywords: Any) -> T:
    """Call `function` with room for about 1,500 frames in one chunk."""
    return function(*arguments, **keywords)


# A frame of just over 256 KiB gets a chunk of 512 KiB. Its own pages are never touched.
call_with_large_stack.__code__ = call_with_large_stack.__code__.replace(co_stacksize=2**15)
