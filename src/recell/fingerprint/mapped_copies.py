"""Rejects a task's write to its copy of a writable memory map, which would never reach the file."""

from typing import Any

from recell.fingerprint.values import hash_value
from recell.formats.digest import Digest
from recell.formats.errors import RecellError

# A larger copy is read-only, because each call would hash it twice.
MAX_COMPARED_SIZE = 64 * 2**20

# In a task process, the copies of the running call, each with its initial digest.
_copies: list[tuple[Any, Digest]] | None = None


def reset_mapped_copies() -> None:
    global _copies
    _copies = []


def restore_mapped_copy(array: Any) -> Any:
    """Saved values refer to this function by name."""
    if _copies is not None and array.nbytes > MAX_COMPARED_SIZE:
        array.flags.writeable = False
    elif _copies is not None:
        _copies.append((view := array.view(), hash_value(view)))
    return array


def check_mapped_copies() -> None:
    """Raise RecellError if the call that just ran has changed one of its copies."""
    while _copies:
        array, digest = _copies.pop()
        if hash_value(array) != digest:
            raise RecellError(
                f"The task wrote to its copy of a numpy.memmap of shape {array.shape}, which does not change "
                "the file. Pass the path and open it in the task, or pass numpy.array(values) for a copy"
            )
