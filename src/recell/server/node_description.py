"""The release that a node runs, and the volume that holds its data."""

import functools
import importlib.metadata
import os
import socket
from pathlib import Path

from recell.cluster.deployment.machine import find_network_file_system
from recell.formats.errors import InvalidInputError
from recell.server.status import Volume


@functools.cache
def get_release() -> str:
    try:
        return importlib.metadata.version("recell")
    except importlib.metadata.PackageNotFoundError:  # Running from a source tree on PYTHONPATH.
        return "unknown"


def create_data_directory(data_directory: str) -> Volume:
    """Create `data_directory` if it is missing, and describe the volume that holds it."""
    try:
        os.makedirs(data_directory, mode=0o700, exist_ok=True)
    except OSError as error:
        raise InvalidInputError(f"cannot create data directory {data_directory}: {error.strerror}") from None
    device = f"{socket.gethostname()}:{os.stat(data_directory).st_dev}"
    return Volume(device, find_network_file_system(Path(data_directory)))
