"""`recell cluster`: create, start, inspect and stop clusters."""

import asyncio
import contextlib
import shlex
from collections.abc import Callable
from pathlib import Path
from typing import Any, TextIO

import click

from recell.cli.cluster_options import directory_option
from recell.cli.options import cluster_option, json_option
from recell.cli.output import print_json, print_table
from recell.cluster.config import LauncherConfig, load_config
from recell.cluster.coordinator_factory import open_coordinator
from recell.cluster.deployment.directory import ClusterDirectory
from recell.cluster.deployment.locks import hold_lock
from recell.cluster.deployment.planning import (
    DEFAULT_REMOTE_SHELL,
    ClusterRequest,
    configure_cluster,
    replace_occupied_addresses,
)
from recell.cluster.deployment.topology import DEFAULT_BASE_PORT, HOST_LINE_SYNTAX, HostSpec, parse_hosts
from recell.cluster.embedded import find_cluster_directory, load_default_config
from recell.formats.errors import ClusterError, InvalidInputError
from recell.server import coordinator_backup, launcher
from recell.server.administration import SAVE_BACKUP, call_all_stores
from recell.server.cluster_status import describe_replication, get_cluster_status, get_placement
from recell.server.etcd_member import is_member_healthy
from recell.server.hosts import measure_hosts
from recell.server.revocation import authorize_recovery

_timeout_option = click.option(
    "--timeout",
    type=click.FloatRange(0),
    default=launcher.READY_TIMEOUT,
    show_default=True,
    help="Seconds to wait for nodes to become ready.",
)


def _read_hosts(
    context: click.Context, parameter: click.Parameter, file: TextIO | None
) -> list[HostSpec] | None:
    return None if file is None else parse_hosts(file.read())


def _add_request_options(function: Callable[..., None]) -> Callable[..., None]:
    options = [
        click.option(
            "--dir",
            "directory",
            metavar="DIRECTORY",
            type=ClusterDirectory,
            required=True,
            help="Directory for configuration, keys, logs and data.",
        ),
        click.option(
            "--stores",
            "store_count",
            type=click.IntRange(1, 1000),
            help="Store nodes on this machine. Default: 3.",
        ),
        click.option(
            "--workers",
            "worker_count",
            type=click.IntRange(0, 10_000),
            help="Single-slot workers on this machine. Default: one per CPU, at most 8.",
        ),
        click.option(
            "--etcd",
            "use_etcd",
            is_flag=True,
            help="Run three etcd members on this machine instead of SQLite.",
        ),
        click.option(
            "--hosts",
            type=click.File(encoding="utf-8-sig", errors="replace"),
            callback=_read_hosts,
            help=f"Host list, with lines of {HOST_LINE_SYNTAX}.",
        ),
        click.option(
            "--base-port",
            type=click.IntRange(1, 65532),
            help="First of the ports used on each host: four, and one for each further store process. "
            f"Default: {DEFAULT_BASE_PORT}, or that of an existing cluster.",
        ),
        click.option("--remote-shell", help=f"Runs a command on a host. Default: {DEFAULT_REMOTE_SHELL}."),
        click.option("--python", help="Interpreter on the hosts. Default: the path of this one."),
        click.option("--replicas", type=click.IntRange(2, 3), help="Copies of each result. Default: 2."),
        click.option(
            "--partitions",
            "partition_count",
            type=click.IntRange(1, 4096),
            help="Fixed at creation. Default: 16 per machine or 4 per store process, at least 64.",
        ),
    ]
    for option in reversed(options):
        function = option(function)
    return function


@click.group()
def command() -> None:
    """Create, start, inspect and stop clusters."""


@command.command("up")
@_add_request_options
@_timeout_option
def start_cluster(directory: ClusterDirectory, timeout: float, **options: Any) -> None:
    """Start a cluster, or its new and stopped nodes."""
    with hold_lock(directory.lock_file):
        config = configure_cluster(directory, ClusterRequest(**options), measure_hosts)
        config = replace_occupied_addresses(directory, config, click.echo)
        launcher.start_cluster(directory, config, timeout)
    slot_count = sum(node.slots for node in config.nodes if "worker" in node.roles)
    click.echo(f"The cluster is ready (store nodes: {len(config.store_nodes)}, worker slots: {slot_count}).")
    if config.is_single_machine:
        click.echo("One machine holds all copies.")
    click.echo(f"export RECELL_CLUSTER={shlex.quote(str(directory.cluster_file))}")


@command.command("init")
@_add_request_options
def initialize_cluster(directory: ClusterDirectory, **options: Any) -> None:
    """Write a cluster's files, and print the command for each node."""

    def report_unmeasured_hosts(_: LauncherConfig, hosts: list[str]) -> dict[str, tuple[int, int]]:
        click.echo(
            f"`init` contacts no host, so each plain `store` line of {', '.join(hosts)} gets one process. "
            "Write store=N, with one process per 2 CPUs and 4 GiB, to use the whole machine.",
            err=True,
        )
        return {}

    with hold_lock(directory.lock_file):
        config = configure_cluster(directory, ClusterRequest(**options), report_unmeasured_hosts)
    for node in config.nodes:
        click.echo(f"{node.host}: recell node {shlex.quote(str(directory.get_node_file(node.id)))}")


@command.command("down")
@directory_option
def stop_cluster(directory: ClusterDirectory) -> None:
    """Stop every node. Data stays on disk."""
    config = load_config(directory.cluster_file)
    if not any(directory.get_node_file(node.id).exists() for node in config.nodes):
        raise InvalidInputError(
            f"{directory.path} has no node files; pass the --dir that `recell cluster up` used"
        )
    with hold_lock(directory.lock_file):
        launcher.stop_cluster(directory, config)
    click.echo("The cluster is stopped.")


@command.command("restart")
@directory_option
@_timeout_option
def restart_cluster(directory: ClusterDirectory, timeout: float) -> None:
    """Restart the nodes in turn, while runs continue."""
    with hold_lock(directory.lock_file):
        launcher.restart_cluster(
            directory, configure_cluster(directory, ClusterRequest()), timeout, click.echo
        )


@command.command("status")
@click.option("--dir", "directory_path", metavar="DIRECTORY", help="Use DIRECTORY/cluster.toml.")
@cluster_option
@json_option
def print_status(directory_path: str | None, as_json: bool) -> None:
    """List the nodes and their states."""
    directory = find_cluster_directory(directory_path)
    config = load_config(directory.cluster_file) if directory_path else load_default_config()
    statuses = get_cluster_status(config, directory)
    placement = get_placement(config, statuses)
    if as_json:
        print_json(
            {
                "nodes": statuses,
                "replicas": placement.replica_count if placement else config.replicas,
                "single_machine": config.is_single_machine,
                "unavailable_partitions": placement.unavailable_count if placement else None,
                "underreplicated_partitions": placement.underreplicated_count if placement else None,
            }
        )
        return
    print_table(
        ["NODE", "ROLES", "STATE", "ADDRESS", "PID", "VERSION"],
        [
            (node.id, ",".join(node.roles), node.state, node.address, node.pid or "", node.version)
            for node in statuses
        ],
    )
    for node in statuses:
        if node.reason:
            click.echo(f"{node.id}: {node.reason}")
    for line in describe_replication(placement) if placement else ():
        click.echo(line)
    if config.is_single_machine:
        click.echo("One machine holds all copies.")


@command.command("drain")
@click.argument("node_ids", metavar="NODE_ID...", nargs=-1, required=True)
@directory_option
@click.option(
    "--force", is_flag=True, help="Give up the data that only these nodes hold. Use it for a lost disk."
)
def drain_nodes(node_ids: tuple[str, ...], directory: ClusterDirectory, force: bool) -> None:
    """Move the nodes' data and work elsewhere, then remove them. `up` adds nodes."""
    launcher.remove_nodes(directory, node_ids, force, click.echo)


@command.command("backup")
@click.argument("path", metavar="FILE", type=click.Path(dir_okay=False, path_type=Path))
@directory_option
def save_backup(path: Path, directory: ClusterDirectory) -> None:
    """Save the notebook refs, imports and audit record to FILE."""
    directory.check_output_path(path)
    config = load_config(directory.cluster_file)
    with contextlib.closing(open_coordinator(config.coordinator, config.cluster_id)) as coordinator:
        try:
            notebook_count = asyncio.run(coordinator_backup.save_backup(coordinator, config.cluster_id, path))
        except OSError as error:
            raise InvalidInputError(f"cannot write {path}: {error.strerror}") from None
    click.echo(f"Wrote {path} (notebooks: {notebook_count}).")


@command.command("restore")
@click.argument("path", metavar="FILE", type=click.Path(dir_okay=False, path_type=Path))
@directory_option
@_timeout_option
def restore_backup(path: Path, directory: ClusterDirectory, timeout: float) -> None:
    """Add the notebooks in the backup FILE that the coordinator lacks."""
    config = load_config(directory.cluster_file)
    records = coordinator_backup.load_backup(path, config.cluster_id)
    with hold_lock(directory.lock_file):
        if not any(is_member_healthy(config, node) for node in config.etcd_nodes):  # systemd may run them.
            launcher.start_coordinator(directory, config, timeout)
        with contextlib.closing(open_coordinator(config.coordinator, config.cluster_id)) as coordinator:
            asyncio.run(authorize_recovery(coordinator, config.credential))
            notebook_count = asyncio.run(coordinator_backup.restore_records(coordinator, config, records))
    if notebook_count:  # Running store nodes may have recorded the deletion of these notebooks.
        with contextlib.suppress(ClusterError):
            call_all_stores(config, SAVE_BACKUP, None)
    click.echo(f"Notebooks restored: {notebook_count}. Run `recell cluster up`, then `recell fsck`.")


@command.command("metrics")
@cluster_option
def print_metrics() -> None:
    """Print every node's metrics in the Prometheus text format."""
    from recell.server.metrics import render_metrics

    click.echo(render_metrics(get_cluster_status(load_default_config())), nl=False)
