"""Chooses the cluster that a client uses, and starts the embedded cluster on demand.

The embedded cluster has one store node, and one worker for each Python environment that uses it.
"""

import os
from pathlib import Path

from msgspec.structs import replace

from recell.cluster.config import ClusterConfig, NodeConfig, load_config
from recell.cluster.deployment import machine
from recell.cluster.deployment.directory import ClusterDirectory
from recell.cluster.deployment.locks import hold_lock
from recell.cluster.deployment.processes import get_node_pid, start_nodes, stop_nodes
from recell.fingerprint.environment import get_library_directories
from recell.formats.digest import compute_short_id
from recell.formats.errors import InvalidInputError
from recell.storage.durability import read_file_type
from recell.storage.lock_files import get_local_directory
from recell.storage.space_reserve import adjust_space_reserve

STORE_ID = "store-0"
DEFAULT_IDLE_TIMEOUT = 600


def resolve_cluster(path: str | os.PathLike[str] | None = None) -> ClusterConfig:
    """Load the cluster file at `path` or `$RECELL_CLUSTER`. With neither, start the embedded cluster.

    Call this before installing a seccomp filter in the calling thread: the nodes would inherit it.
    """
    path = path or os.environ.get("RECELL_CLUSTER")
    return load_config(path) if path else _start_embedded_cluster()


def load_default_config() -> ClusterConfig:
    """Like `resolve_cluster()`, but an embedded cluster that has stopped is not started again."""
    if not os.environ.get("RECELL_CLUSTER") and (path := get_embedded_directory().cluster_file).exists():
        return load_config(path)
    return resolve_cluster()


def is_embedded_cluster(config: ClusterConfig) -> bool:
    return _get_worker_id() in [node.id for node in config.nodes]


def restart_embedded_worker(config: ClusterConfig) -> None:
    """If `config` is the running embedded cluster, start this environment's worker unless it runs."""
    if not is_embedded_cluster(config):
        return
    directory = get_embedded_directory()
    if (
        directory.cluster_file.exists()
        and load_config(directory.cluster_file).cluster_id == config.cluster_id
    ):
        with hold_lock(directory.lock_file):
            if get_node_pid(directory, STORE_ID):
                start_nodes(directory, [_get_worker_id()], _list_node_options())


def find_cluster_directory(path: str | None = None) -> ClusterDirectory:
    """Return `path`, or else the directory of `$RECELL_CLUSTER`, or else that of the embedded cluster."""
    if not path and (cluster_file := os.environ.get("RECELL_CLUSTER")):
        path = os.path.dirname(cluster_file) or os.curdir
    return ClusterDirectory(path) if path else get_embedded_directory()


def get_home_directory() -> Path:
    return Path(os.path.abspath(os.path.expanduser(os.environ.get("RECELL_HOME") or "~/.recell")))


def get_embedded_directory() -> ClusterDirectory:
    """Return `$RECELL_HOME/cluster`, or a local directory if that is on a network file system.

    The index and the coordinator use memory maps and locks that network file systems do not keep coherent.
    """
    home = get_home_directory()
    if machine.find_network_file_system(home / "cluster") is None:
        return ClusterDirectory(home / "cluster")
    return ClusterDirectory(get_local_directory() / compute_short_id(str(home)))


def _start_embedded_cluster() -> ClusterConfig:
    directory = get_embedded_directory()
    node_ids = [STORE_ID, _get_worker_id()]
    with hold_lock(directory.lock_file):
        os.utime(directory.lock_file)  # Restarts the idle timeout, which nodes check under the same lock.
        if all(get_node_pid(directory, node_id) for node_id in node_ids):
            return load_config(directory.cluster_file)
        adjust_space_reserve(directory.path / "data")
        options = _list_node_options()
        config = _write_embedded_files(directory, node_ids[1])
        start_nodes(directory, node_ids, options)
        return config


def _get_worker_id() -> str:
    return f"worker-{compute_short_id(os.pathsep.join(get_library_directories()))}"


def _list_node_options() -> list[str]:
    idle_timeout = _read_positive_integer("RECELL_IDLE_TIMEOUT", DEFAULT_IDLE_TIMEOUT)
    return ["--embedded-idle-timeout", str(idle_timeout)]


def _write_embedded_files(directory: ClusterDirectory, worker_id: str) -> ClusterConfig:
    from recell.cluster.deployment import ports, provision

    slot_count = _read_positive_integer("RECELL_WORKERS", machine.choose_slot_count())
    worker = NodeConfig(id=worker_id, roles=("worker",), address="127.0.0.1:0", slots=slot_count)
    if not read_file_type(directory.cluster_file):
        store = NodeConfig(id=STORE_ID, roles=("store",), address=ports.choose_loopback_address())
        return provision.create_cluster(directory, [store, worker], replicas=1)
    config = load_config(directory.cluster_file)
    nodes = {node.id: node for node in (*config.nodes, worker)}
    if not get_node_pid(directory, STORE_ID) and not ports.is_address_free(nodes[STORE_ID].address):
        stop_nodes(directory, list(nodes))  # Running workers know only the old address.
        nodes[STORE_ID] = replace(nodes[STORE_ID], address=ports.choose_loopback_address())
    return provision.save_cluster(directory, replace(config, nodes=tuple(nodes.values())))


def _read_positive_integer(variable_name: str, default: int) -> int:
    value = os.environ.get(variable_name, "").strip() or str(default)
    if not value.isdecimal() or int(value) == 0:
        raise InvalidInputError(f"{variable_name} must be a positive integer, not {value!r}")
    return int(value)
