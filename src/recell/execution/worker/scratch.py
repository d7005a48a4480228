"""A worker's temporary files, which must not accumulate or expose its key when it is killed."""

import contextlib
import fcntl
import glob
import os
import shutil
import socket
import tempfile

from msgspec.structs import replace

from recell.cluster.config import NodeConfig, save_config
from recell.cluster.store_router import StoreRouter
from recell.formats.digest import compute_short_id

_LOCK_NAME = "lock"


def create_scratch_directory() -> str:
    """Return a new directory that is locked until this process exits, and remove those of dead workers."""
    # Locks on a shared file system may be local to each host.
    prefix = f"recell-scratch-{compute_short_id(socket.gethostname())}-"
    for path in glob.glob(glob.escape(os.path.join(tempfile.gettempdir(), prefix)) + "*"):
        with contextlib.suppress(OSError):
            _remove_unless_locked(path)
    directory = tempfile.mkdtemp(prefix=prefix)
    descriptor, path = tempfile.mkstemp(dir=directory)
    with contextlib.suppress(OSError):  # Without lock support, no other worker removes the directory.
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        os.rename(path, os.path.join(directory, _LOCK_NAME))
    return directory


def create_cluster_file(client: StoreRouter, scratch_directory: str) -> str:
    """Return the path of a cluster file for tasks, which follows the store nodes that `client` knows.

    On Linux the file disappears with this process.
    """
    config, path = client.config, os.path.join(scratch_directory, "cluster.toml")
    save_config(config, path)
    descriptor = os.open(path, os.O_RDONLY)
    descriptor_path = f"/proc/{os.getpid()}/fd/{descriptor}"
    is_unlinked = os.path.exists(descriptor_path)

    def add_store_nodes() -> None:
        nonlocal config
        added = {
            node_id: NodeConfig(id=node_id, roles=("store",), address=address)
            for node_id, address in client.routes.addresses.items()
            if address not in config.store_addresses
        }
        if not added:
            return
        updated = replace(
            config, nodes=(*added.values(), *(item for item in config.nodes if item.id not in added))
        )
        with contextlib.suppress(OSError):  # The next change of the routes repeats it.
            save_config(updated, path)
            if is_unlinked:
                with open(path, "rb") as file:
                    os.dup2(file.fileno(), descriptor, inheritable=False)
                os.unlink(path)
            config = updated

    if is_unlinked:
        os.unlink(path)
    add_store_nodes()
    client.add_placement_callback(add_store_nodes)
    return descriptor_path if is_unlinked else path


def _remove_unless_locked(directory: str) -> None:
    if os.lstat(directory).st_uid == os.getuid():
        with open(os.path.join(directory, _LOCK_NAME), "r+b") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            shutil.rmtree(directory)
