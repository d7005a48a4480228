"""The promise check on several machines: `python -m tests.promises --help`, and docs/promise-check.md."""

import functools
import json
import sys
import threading
from collections import Counter
from pathlib import Path

import click

from tests.promises.administration import Administrator
from tests.promises.checker import Checker
from tests.promises.existing_cluster import MAX_RUN_NUMBER, run_workload
from tests.promises.faults import ACTIONS, RECOVERY_TIMEOUT, TARGETS, FaultInjector
from tests.promises.history import History, exchange_beacons
from tests.promises.summary import summarize_history
from tests.promises.tasks import FIRST_LONG_TOPIC, FIRST_SLOW_TOPIC
from tests.promises.workload import MAIN_SITE, PARTNER_SITE, Workload, run_in_threads
from tests.support.cluster import LocalCluster

PATH = click.Path(path_type=Path, resolve_path=True)
MAX_LISTED_VIOLATIONS = 200
GC_MODES = ("routine", "routine", "automatic")


@click.group()
@click.option("--directory", type=PATH, default=".", help="Holds the cluster directories main and partner.")
@click.option("--host", default="127.0.0.1", help="This machine's name in the host lists.")
@click.pass_context
def main(context, directory, host):
    clusters = {site: directory / site for site in (MAIN_SITE, PARTNER_SITE)}
    context.obj = Workload(clusters, directory / "work", History(directory / "history" / "events.jsonl"))
    context.meta["host"] = host
    if context.invoked_subcommand != "check":
        context.obj.history.path.parent.mkdir(parents=True, exist_ok=True)


def create_injectors(workload):
    host = click.get_current_context().meta["host"]
    return {
        site: FaultInjector(LocalCluster(directory), host, workload.history)
        for site, directory in workload.cluster_directories.items()
    }


@main.command("start")
@click.pass_obj
def start_nodes(workload):
    """Start this machine's nodes of both clusters, and record that its earlier operations are gone."""
    workload.history.append("boot")
    run_in_threads([injector.start_nodes for injector in create_injectors(workload).values()], 2)


@main.command("beacon")
@click.argument("receivers", nargs=-1)
@click.option("--port", default=7400)
@click.option("--interval", default=0.1, help="Seconds between beacons; closer events stay unordered.")
@click.pass_context
def run_beacon(context, receivers, port, interval):
    """Record the order of events across machines. Users exchange beacons with every other machine."""
    exchange_beacons(context.obj.history, context.meta["host"], receivers, port, interval)


@main.command("users")
@click.argument("names", nargs=-1)
@click.option("--duration", default=600.0)
@click.option("--reclaim-duration", default=400.0, help="Seconds during which GC keeps nothing unused.")
@click.option("--long-pause", default=90.0, help="Seconds for which one notebook run is paused.")
@click.option("--maintenance-interval", default=15.0, help="Mean seconds between GC cycles.")
@click.option("--file-users", default=0, help="How many of NAMES use files, Dask and the Jupyter kernel.")
@click.option("--nested-user", "nested_users", multiple=True, help="A further user, of nested tasks.")
@click.option("--array-user", "array_users", multiple=True, help="A further user, of shuffles and restarts.")
@click.option("--gc-mode", "gc_modes", multiple=True, default=GC_MODES, help="Cycles take these in turn.")
@click.option("--seed", default=0)
@click.pass_obj
def run_users(
    workload,
    names,
    duration,
    reclaim_duration,
    long_pause,
    maintenance_interval,
    file_users,
    nested_users,
    array_users,
    gc_modes,
    seed,
):
    """Run the workload as the users NAMES."""
    workload.reclaim_duration, workload.long_pause, workload.seed = reclaim_duration, long_pause, seed
    workload.gc_modes = gc_modes
    threading.Timer(duration, workload.stop_event.set).start()
    workload.run_users(
        names[file_users:], maintenance_interval, names[:file_users], nested_users, array_users
    )


@main.command("run")
@click.argument("receivers", nargs=-1)
@click.option("--cluster", "cluster_file", type=PATH, required=True, help="Has an admin credential.")
@click.option("--shared", "shared_directory", type=PATH, required=True, help="Mounted on the workers too.")
@click.option("--duration", default=300.0, help="Seconds of load. The probe and the final reading follow.")
@click.option("--run-number", type=click.IntRange(0, MAX_RUN_NUMBER), default=0, help="New for each check.")
@click.option("--users", "user_count", type=click.IntRange(1), default=4, help="On this machine.")
@click.option("--maintenance-interval", default=15.0, help="Mean seconds between GC cycles.")
@click.option("--port", default=7400, help="Of the beacons.")
@click.pass_context
def run_on_existing_cluster(
    context,
    receivers,
    cluster_file,
    shared_directory,
    duration,
    run_number,
    user_count,
    maintenance_interval,
    port,
):
    """Run `beacon`, `users`, `probe-reclamation` and `verify` on one running cluster, without a partner."""
    workload, host = context.obj, context.meta["host"]
    arguments = (workload.history, host, receivers, port, 0.1)
    threading.Thread(target=exchange_beacons, args=arguments, daemon=True).start()
    run_workload(
        workload, host, cluster_file, shared_directory, duration, run_number, user_count, maintenance_interval
    )


@main.command("long-maps")
@click.option("--duration", default=600.0)
@click.option("--interval", default=60.0, help="Seconds between maps.")
@click.option("--seed", default=0, help="Selects the topics.")
@click.option("--slow-tasks", is_flag=True, help="Run 64 tasks of 5 s, so that other users need extra slots.")
@click.pass_obj
def run_long_maps(workload, duration, interval, seed, slow_tasks):
    """Run maps of 5,000 tasks. They get long leases only while no other user competes."""
    workload.seed = seed
    threading.Timer(duration, workload.stop_event.set).start()
    workload.run_long_maps(interval, FIRST_SLOW_TOPIC if slow_tasks else FIRST_LONG_TOPIC)


@main.command("fault")
@click.argument("action", type=click.Choice(ACTIONS))
@click.argument("target", metavar=f"{{{'|'.join(TARGETS)}|NODE_ID}}")
@click.option("--duration", default=0.0)
@click.option("--recovery-timeout", default=RECOVERY_TIMEOUT, help="Seconds that replace-disk may wait.")
@click.option("--all-nodes", is_flag=True, help="Affect every matching node of this machine at once.")
@click.pass_obj
def inject_fault(workload, action, target, duration, recovery_timeout, all_nodes):
    """Inject one fault into the main cluster, if TARGET is on this machine."""
    create_injectors(workload)[MAIN_SITE].inject_fault(action, target, duration, recovery_timeout, all_nodes)


@main.command("random-faults")
@click.option("--mean-interval", default=30.0)
@click.option("--max-duration", default=8.0)
@click.option("--duration", default=600.0)
@click.pass_obj
def inject_random_faults(workload, mean_interval, max_duration, duration):
    """Kill and pause this machine's nodes."""
    threading.Timer(duration, workload.stop_event.set).start()
    functions = [
        functools.partial(injector.inject_random_faults, mean_interval, max_duration, workload.stop_event)
        for injector in create_injectors(workload).values()
    ]
    run_in_threads(functions, len(functions))


def create_administrator(workload):
    cluster = LocalCluster(workload.cluster_directories[MAIN_SITE])
    return Administrator(cluster, workload.create_user("admin"), create_injectors(workload)[MAIN_SITE])


@main.command("add-node")
@click.argument("role", type=click.Choice(["store", "worker"]))
@click.pass_obj
def add_node(workload, role):
    """Add a node to a main cluster on one machine."""
    create_administrator(workload).add_node(role)


@main.command("drain-node")
@click.argument("node_id")
@click.pass_obj
def drain_node(workload, node_id):
    """Drain a node of a main cluster on one machine."""
    create_administrator(workload).drain_node(node_id)


@main.command("restore")
@click.pass_obj
def restore_coordinator(workload):
    """Erase and restore the coordinator of a main cluster on one machine, after --reclaim-duration."""
    create_administrator(workload).restore_coordinator()


@main.command("probe-reclamation")
@click.option("--recovery-timeout", default=RECOVERY_TIMEOUT, help="Seconds that an attempt may wait.")
@click.pass_obj
def probe_reclamation(workload, recovery_timeout):
    """After a store fault, record whether GC reclaims a deleted notebook."""
    injector = create_injectors(workload)[MAIN_SITE]
    workload.probe_reclamation(lambda: injector.wait_for_replicas(recovery_timeout))


@main.command("verify")
@click.option("--threads", default=8)
@click.pass_obj
def verify_history(workload, threads):
    """After the last fault, read everything that this machine's users had acknowledged."""
    workload.create_user("admin").check_store()  # Repairs injected damage, so the final fsck must be clean.
    workload.verify_history(threads)


@main.command("check")
@click.argument("histories", nargs=-1, required=True, type=PATH)
def check_histories(histories):
    """Check the history files of all machines. Exits with status 1 on a violation."""
    checker = Checker(histories)
    violations = checker.find_violations(requires_probe=True)
    for violation in violations[:MAX_LISTED_VIOLATIONS]:
        click.echo(f"{violation.rule}: {violation.detail}", err=True)
    counts = Counter(violation.rule for violation in violations)
    click.echo(json.dumps({**summarize_history(checker), "violations": counts}))
    sys.exit(bool(violations))


main()
