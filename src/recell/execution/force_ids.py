"""Tells the processes that a cell or a task has started, by any means, whether their tasks are forced."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path

from recell.cluster.embedded import get_home_directory
from recell.tracing.scope import suspend_tracing

FORCE_ID_SIZE = 16

# Below a task: its `force_id` in hex. Below a kernel, whose processes can outlive a cell: the path of a file
# that holds the id of the running cell, and exists only while that cell is forced.
_VARIABLE_NAME = b"RECELL_FORCE_ID"


def export_task_force_id(force_id: bytes) -> None:
    """Pass `force_id`, which may be empty, to the processes that the next task starts."""
    export_variable(_VARIABLE_NAME, force_id.hex().encode())


def export_force_id_path() -> None:
    """Pass this kernel's file to the processes that it starts from now on."""
    with suspend_tracing():
        export_variable(
            _VARIABLE_NAME, os.fsencode(get_home_directory() / "forced-cells" / os.urandom(8).hex())
        )


@contextlib.contextmanager
def share_force_id(force_id: bytes) -> Iterator[None]:
    """Make `force_id` visible to this kernel's processes, also to those that earlier cells started."""
    if not get_variable(_VARIABLE_NAME).startswith(b"/"):  # A cell has cleared the environment.
        export_force_id_path()
    path, process_id = Path(os.fsdecode(get_variable(_VARIABLE_NAME))), os.getpid()
    with suspend_tracing():
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(force_id)
    try:
        yield
    finally:
        if os.getpid() == process_id:
            with suspend_tracing():
                path.unlink(missing_ok=True)


def get_shared_force_id() -> bytes:
    """Return the `force_id` of the work that an ancestor process is running, or b"" if none is forced."""
    if not (value := get_variable(_VARIABLE_NAME)).startswith(b"/"):
        return bytes.fromhex(value.decode())
    with suspend_tracing(), contextlib.suppress(OSError):
        return Path(os.fsdecode(value)).read_bytes()
    return b""


def get_variable(name: bytes) -> bytes:
    value: bytes = vars(os.environb)["_data"].get(name, b"")
    return value


def export_variable(name: bytes, value: bytes) -> None:
    """This bypasses the hooks of `os.environ`, because the variable is no input or setting of the work."""
    if value != get_variable(name):
        vars(os.environb)["_data"][name] = value
        os.putenv(name, value)
