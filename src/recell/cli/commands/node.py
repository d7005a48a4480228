"""`recell node`: run one node in the foreground."""

import atexit
import os
import shutil
import socket
import tempfile
from pathlib import Path

import click
import uvloop
from msgspec.structs import replace

from recell.cli.options import cluster_option
from recell.cli.units import DURATION, RESOURCE, SIZE
from recell.cluster.config import ClusterConfig, NodeConfig
from recell.cluster.deployment.directory import ClusterDirectory
from recell.cluster.deployment.locks import PidFile
from recell.cluster.deployment.machine import count_usable_cpus
from recell.cluster.embedded import resolve_cluster
from recell.formats.cyclic_gc import pause_cyclic_gc
from recell.formats.resources import GPU
from recell.rpc.address import choose_listen_host, find_local_host, join_address
from recell.server.logs import configure_logging


@click.command()
@click.argument("node_file", required=False)
@cluster_option
@click.option("--data-dir", metavar="DIRECTORY", help="Overrides the node's data_dir.")
@click.option(
    "--slots", type=click.IntRange(1), help="Concurrent tasks. Default: the node's slots, or all CPUs."
)
@click.option(
    "--listen",
    "listen_host",
    metavar="IP",
    help="Interface to bind. Default: all, unless the node's address is a loopback address.",
)
@click.option("--memory", "memory_limit", type=SIZE, help="Memory limit for all tasks together, such as 64G.")
@click.option("--threads", type=click.IntRange(1), help="CPUs and library threads per slot. Default: 1.")
@click.option("--gpus", type=click.IntRange(0), help="GPUs for tasks. Default: the visible ones.")
@click.option(
    "--resource",
    "resources",
    type=RESOURCE,
    multiple=True,
    envvar="RECELL_RESOURCES",
    help="A named resource for tasks, such as license=2. Repeatable.",
)
@click.option("--time-limit", type=DURATION, help="Take no task whose walltime ends after this long.")
@click.option(
    "--cache-size", type=SIZE, help="Limit on the cache in TMPDIR. Default: 16G per slot on a local disk."
)
@click.option("--owner-only", is_flag=True, help="Run only the tasks of the credential's user.")
@click.option("--lifetime", type=DURATION, help="Drain and exit after this long, such as 4h.")
@click.option("--idle-timeout", type=DURATION, help="Exit after this long without a task.")
@click.option("--name", "worker_id", help="Id of an additional worker. Default: its host name and pid.")
@click.option("--pid-file", type=click.Path(path_type=Path), help="Lock this file and write the pid to it.")
@click.option("--embedded-idle-timeout", type=float, hidden=True)
def command(
    node_file: str | None,
    data_dir: str | None,
    slots: int | None,
    listen_host: str | None,
    memory_limit: int | None,
    threads: int | None,
    gpus: int | None,
    resources: tuple[tuple[str, float], ...],
    time_limit: float | None,
    cache_size: int | None,
    owner_only: bool,
    lifetime: float | None,
    idle_timeout: float | None,
    worker_id: str | None,
    pid_file: Path | None,
    embedded_idle_timeout: float | None,
) -> None:
    """Run one node in the foreground.

    NODE_FILE is a file in the nodes/ subdirectory of a cluster directory. With any other cluster file, an
    additional worker joins the cluster under that file's credential. SIGTERM drains the node; a second
    signal stops it at once.
    """
    config = resolve_cluster(node_file)
    node = (
        config.get_node(config.node_id)
        if config.node_id
        else _describe_additional_worker(config, worker_id, threads or 1)
    )
    node = replace(
        node,
        data_dir=os.path.abspath(data_dir) if data_dir else node.data_dir,
        slots=slots or node.slots,
        memory_limit=memory_limit or node.memory_limit,
        threads=threads or node.threads,
        resources=(node.resources or {}) | dict(resources) | ({} if gpus is None else {GPU: gpus}),
        time_limit=time_limit or node.time_limit,
        cache_size=node.cache_size if cache_size is None else cache_size,
        owner=config.credential.user if owner_only else node.owner,
    )
    configure_logging(node.id)
    on_listening = PidFile(pid_file).mark_listening if pid_file else lambda: None
    listen_host = listen_host or choose_listen_host(node.host)
    if "etcd" in node.roles:
        from recell.server import etcd_member

        etcd_command = etcd_member.prepare_member(config, node, listen_host, on_listening)
        on_listening()
        etcd_member.exec_member(etcd_command)

    with pause_cyclic_gc():
        from recell.server.batch.worker_lifetime import CredentialLifetime, WorkerLifetime
        from recell.server.embedded_lifetime import EmbeddedLifetime
        from recell.server.index_restart import restart_on_index_damage
        from recell.server.node import Node
        from recell.server.store_startup import StoreStartup

    # The embedded cluster is created on demand, also after its data directory was deleted.
    marker_file = None
    if node_file and embedded_idle_timeout is None:
        marker_file = Path(node_file).expanduser().with_name(f"{node.id}.{config.cluster_id}.started")
    process = Node(config, node, StoreStartup(marker_file, on_listening, embedded_idle_timeout is not None))
    if embedded_idle_timeout is not None:
        process.services.add(
            EmbeddedLifetime(ClusterDirectory(os.curdir), node.id, embedded_idle_timeout, process)
        )
    if "worker" in node.roles and (lifetime or idle_timeout):
        process.services.add(
            WorkerLifetime(lifetime, idle_timeout, process.services.get_metrics, process.start_drain)
        )
    if not config.node_id:
        from recell.cluster.credentials import get_expiry

        process.services.add(
            CredentialLifetime(get_expiry(config.credential).timestamp(), process.start_drain)
        )
    with restart_on_index_damage(lambda: process.is_draining):
        uvloop.run(process.serve(listen_host, on_listening))


def _describe_additional_worker(
    config: ClusterConfig, worker_id: str | None, thread_count: int
) -> NodeConfig:
    host = find_local_host(config.store_addresses)
    node_id = worker_id or f"worker-{socket.gethostname().partition('.')[0]}-{os.getpid()}"
    data_directory = tempfile.mkdtemp(prefix="recell-worker-")
    atexit.register(shutil.rmtree, data_directory, ignore_errors=True)
    return NodeConfig(
        id=node_id,
        data_dir=data_directory,
        roles=("worker",),
        address=join_address(host, 0),
        machine=host,
        slots=max(count_usable_cpus() // thread_count, 1),
    )
