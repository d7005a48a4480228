"""`recell workers`: run workers under SLURM or PBS."""

import os

import click
import uvloop

from recell.cli.options import cluster_option
from recell.cli.units import DURATION, SIZE
from recell.cluster.config import load_config
from recell.cluster.embedded import get_home_directory
from recell.formats.errors import InvalidInputError
from recell.server.batch.scaling import ScalingPolicy
from recell.server.batch.schedulers import SCHEDULERS, JobResources
from recell.server.batch.worker_jobs import JobScaler, WorkerSettings, compute_job_name, render_worker_script


@click.command(context_settings={"show_default": True})
@click.argument("scheduler_name", type=click.Choice(list(SCHEDULERS)))
@cluster_option
@click.option("--slots", type=click.IntRange(1), default=8, help="Concurrent tasks per job.")
@click.option("--threads", type=click.IntRange(1), default=1, help="CPUs and library threads per task.")
@click.option("--memory", type=SIZE, default="16G", help="Memory per job.")
@click.option("--time", "time_limit", type=DURATION, default="4h", help="Time limit per job.")
@click.option("--drain-time", type=DURATION, default="10m", help="Take no tasks this long before the limit.")
@click.option("--idle-timeout", type=DURATION, default="2m", help="End a job that has had no task this long.")
@click.option("--min-jobs", type=click.IntRange(0), default=0, help="Jobs to keep when no task is queued.")
@click.option("--max-jobs", type=click.IntRange(1), default=10, help="Limit on pending and running jobs.")
@click.option("--owner-only", is_flag=True, help="Run only your own tasks.")
@click.option("--queue", help="SLURM partition or PBS queue.")
@click.option("--account", help="Account to charge.")
@click.option("--directive", "directives", multiple=True, help="Additional #SBATCH or #PBS line. Repeatable.")
@click.option("--setup", "setup_commands", multiple=True, help="Shell command that runs first. Repeatable.")
@click.option("--wrapper", default="", help="Command that runs the worker, such as `apptainer exec IMAGE`.")
@click.option("--interval", type=DURATION, default="10s", help="Time between scaling decisions.")
@click.option("--print-script", is_flag=True, help="Print the job script and exit.")
@click.option("--cancel", is_flag=True, help="Cancel the jobs of this cluster and environment, and exit.")
@click.option("--name-suffix", default="", hidden=True)
@click.option("--until-end-of-input", is_flag=True, hidden=True)
def command(
    scheduler_name: str,
    slots: int,
    threads: int,
    memory: int,
    time_limit: float,
    drain_time: float,
    idle_timeout: float,
    min_jobs: int,
    max_jobs: int,
    owner_only: bool,
    queue: str | None,
    account: str | None,
    directives: tuple[str, ...],
    setup_commands: tuple[str, ...],
    wrapper: str,
    interval: float,
    print_script: bool,
    cancel: bool,
    name_suffix: str,
    until_end_of_input: bool,
) -> None:
    """Submit worker jobs to SLURM or PBS as tasks queue up.

    The jobs use this Python environment. The command runs until it is interrupted, and idle jobs end by
    themselves.
    """
    cluster_file = os.environ.get("RECELL_CLUSTER")
    if not cluster_file:
        raise InvalidInputError(
            "batch workers need --cluster or RECELL_CLUSTER, on a file system that jobs can read"
        )
    if min_jobs > max_jobs:
        raise InvalidInputError(f"--min-jobs ({min_jobs}) exceeds --max-jobs ({max_jobs})")
    config, scheduler = load_config(cluster_file), SCHEDULERS[scheduler_name]
    resources = JobResources(
        name=compute_job_name(config) + name_suffix,
        cpu_count=slots * threads,
        memory_bytes=memory,
        time_limit=int(time_limit),
        log_directory=str(get_home_directory() / "job-logs"),
        queue=queue,
        account=account,
        directives=directives,
    )
    settings = WorkerSettings(
        cluster_file=cluster_file,
        slot_count=slots,
        thread_count=threads,
        owner_only=owner_only,
        drain_time=drain_time,
        idle_timeout=idle_timeout,
        setup_commands=setup_commands,
        wrapper=wrapper,
    )
    if print_script:
        click.echo(render_worker_script(scheduler, resources, settings), nl=False)
    elif cancel:
        if job_ids := list(scheduler.list_jobs(resources.name)):
            scheduler.cancel_jobs(job_ids)
        click.echo(f"Jobs cancelled: {len(job_ids)}.")
    else:
        scaler = JobScaler(
            scheduler, resources, settings, ScalingPolicy(slots, min_jobs, max_jobs), click.echo
        )
        click.echo(f"Keeping {min_jobs} to {max_jobs} jobs named {resources.name}.")
        uvloop.run((scaler.run_until_end_of_input if until_end_of_input else scaler.run)(config, interval))
