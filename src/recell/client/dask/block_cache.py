"""Passes a block from the task that hashes it to the task that calls a user function on it.

A call is identified by the digests of its input blocks, so one task reads a block before another can use
it. Reading it twice repeats the round trips of opening a shared file, and the decompression. The first task
therefore leaves the block on its worker's disk, and the second prefers that worker (planning/affinity.py).
The copy is verified by its digest, and a task that finds none reads the original files.
"""

import contextlib
import sys
from typing import TYPE_CHECKING, Any, cast

from recell.cluster.process_store import get_process_store
from recell.execution.task_context import get_task_context
from recell.fingerprint.values import hash_value
from recell.formats.digest import Digest
from recell.tracing.scope import suspend_tracing

if TYPE_CHECKING:
    from recell.execution.child.worker_store import WorkerStore

# Writing a copy and reading it back takes this many seconds, plus its size at this many bytes per second.
COPY_LATENCY = 0.002
COPY_RATE = 600e6


def cache_block(block: Any, digest: Digest, read_duration: float) -> None:
    """Keep `block` if it is a plain array, and copying it takes less than its `read_duration` in seconds.

    The digest covers the order of the axes in memory and whether the block is writable, so the file does too.
    """
    numpy = sys.modules.get("numpy")
    if (
        not numpy
        or type(block) is not numpy.ndarray
        or block.dtype.kind not in "biufc"
        or block.dtype.metadata
        or any(length > 1 and not stride for length, stride in zip(block.shape, block.strides, strict=True))
    ):
        return
    is_worthwhile = read_duration > COPY_LATENCY + block.nbytes / COPY_RATE
    if is_worthwhile and (store := _find_store()) and (path := store.create_block_file(digest, block.nbytes)):
        with contextlib.suppress(OSError), suspend_tracing(), open(path, "wb") as file:
            axes = sorted(range(block.ndim), key=lambda axis: -abs(block.strides[axis]))
            numpy.save(file, [block.flags.writeable, *axes])
            # `save` writes the items of a strided array one at a time.
            numpy.save(file, numpy.asarray(block.transpose(axes), order="C"))


def take_block(digest: Digest) -> Any:
    """Return the block with `digest` and remove it from the cache, or return None."""
    if (store := _find_store()) and (path := store.take_block_file(digest)):
        import numpy as np

        # A damaged header can raise almost any error.
        with contextlib.suppress(Exception), suspend_tracing(), open(path, "rb") as file:
            is_writable, *axes = np.load(file).tolist()
            block = np.load(file).transpose(np.argsort(axes))
            block.flags.writeable = is_writable
            if hash_value(block) == digest:
                return block
    return None


def _find_store() -> "WorkerStore | None":
    context = get_task_context()
    return cast("WorkerStore", get_process_store()) if context and not context.view.sandbox else None
