"""`recell workers`: run workers under SLURM or PBS."""

import os
import re
from typing import Any

import click
import uvloop

from recell.cli.options import cluster_option
from recell.cli.units import DURATION, RESOURCE, SIZE
from recell.cluster.config import load_config
from recell.cluster.embedded import get_home_directory
from recell.formats.digest import compute_short_id
from recell.formats.errors import InvalidInputError
from recell.formats.job_directives import sets_job_name
from recell.server.batch.job_shapes import JobShape, WorkerSettings
from recell.server.batch.schedulers import OPTIONAL_DIRECTIVES, SCHEDULERS, JobResources
from recell.server.batch.worker_jobs import JobScaler, compute_job_name

_SHAPE_KEYS = (
    *("slots", "threads", "memory", "gpus", "resource", "time", "drain-time"),
    *("min-jobs", "max-jobs", "queue", "account", "directive"),
)


@click.command(context_settings={"show_default": True})
@click.argument("scheduler_name", type=click.Choice(list(SCHEDULERS)))
@cluster_option
@click.option("--slots", type=click.IntRange(1), default=8, help="Concurrent tasks per job.")
@click.option("--threads", type=click.IntRange(1), default=1, help="CPUs and library threads per task.")
@click.option("--memory", type=SIZE, default="16G", help="Memory per job.")
@click.option("--gpus", type=click.IntRange(0), default=0, help="GPUs per job.")
@click.option(
    "--resource", "resources", type=RESOURCE, multiple=True, help="Named resource of each job. Repeatable."
)
@click.option("--time", "time_limit", type=DURATION, default="4h", help="Time limit per job.")
@click.option("--drain-time", type=DURATION, default="10m", help="Take no tasks this long before the limit.")
@click.option("--idle-timeout", type=DURATION, default="2m", help="End a job that has had no task this long.")
@click.option("--min-jobs", type=click.IntRange(0), default=0, help="Jobs to keep when no task is queued.")
@click.option("--max-jobs", type=click.IntRange(1), default=10, help="Limit on pending and running jobs.")
@click.option(
    "--shape",
    "shape_texts",
    multiple=True,
    metavar="KEY=VALUE,...",
    help="Jobs for the tasks that need more, such as memory=200G,queue=bigmem. Repeatable.",
)
@click.option("--owner-only", is_flag=True, help="Run only your own tasks.")
@click.option("--queue", help="SLURM partition or PBS queue.")
@click.option("--account", help="Account to charge.")
@click.option("--directive", "directives", multiple=True, help="Additional #SBATCH or #PBS line. Repeatable.")
@click.option("--setup", "setup_commands", multiple=True, help="Shell command that runs first. Repeatable.")
@click.option(
    "--teardown", "teardown_commands", multiple=True, help="Shell command that runs last. Repeatable."
)
@click.option(
    "--omit-directive",
    "omitted_directives",
    type=click.Choice(OPTIONAL_DIRECTIVES),
    multiple=True,
    help="A generated #SBATCH or #PBS line to leave out. Repeatable.",
)
@click.option("--shebang", default="#!/bin/bash", help="First line of the job script, which needs bash.")
@click.option("--job-name", help="Prefix of the jobs' names.")
@click.option("--log-directory", help="Directory of the jobs' logs. Default: $RECELL_HOME/job-logs.")
@click.option("--scratch-directory", help="The jobs' TMPDIR, which may name their variables.")
@click.option("--wrapper", default="", help="Command that runs the worker, such as `apptainer exec IMAGE`.")
@click.option("--interval", type=DURATION, default="10s", help="Time between scaling decisions.")
@click.option("--print-script", is_flag=True, help="Print the job script and exit.")
@click.option("--cancel", is_flag=True, help="Cancel the jobs of this cluster and environment, and exit.")
@click.option("--name-suffix", default="", hidden=True)
@click.option("--job-cluster-id", default="", hidden=True)
@click.option("--until-end-of-input", is_flag=True, hidden=True)
@click.pass_context
def command(
    context: click.Context,
    /,
    scheduler_name: str,
    shape_texts: tuple[str, ...],
    interval: float,
    print_script: bool,
    cancel: bool,
    job_name: str | None,
    name_suffix: str,
    until_end_of_input: bool,
    **options: Any,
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
    if job_name and not re.fullmatch(r"[\w.-]+", job_name):
        raise InvalidInputError(f"--job-name may have letters, digits, '.', '-' and '_', but is {job_name!r}")
    config, scheduler = load_config(cluster_file), SCHEDULERS[scheduler_name]
    name = (f"{job_name}-" if job_name else "") + compute_job_name(config) + name_suffix
    shapes = [_create_shape(name, cluster_file, options)]
    for text in shape_texts:
        overrides = {"min_jobs": 0} | _parse_shape(context, text, options)
        shapes.append(_create_shape(f"{name}-{compute_short_id(text)}", cluster_file, options | overrides))
    if print_script:
        click.echo("\n".join(shape.render_script(scheduler) for shape in shapes), nl=False)
    elif cancel:
        if job_ids := [job_id for shape in shapes for job_id in scheduler.list_jobs(shape.resources.name)]:
            scheduler.cancel_jobs(job_ids)
        click.echo(f"Jobs cancelled: {len(job_ids)}.")
    else:
        scaler = JobScaler(scheduler, shapes, click.echo)
        for shape in shapes:
            click.echo(
                f"Keeping {shape.min_job_count} to {shape.max_job_count} jobs named {shape.resources.name}."
            )
        uvloop.run((scaler.run_until_end_of_input if until_end_of_input else scaler.run)(config, interval))


def _parse_shape(context: click.Context, text: str, options: dict[str, Any]) -> dict[str, Any]:
    """Return the options that `text` sets. A repeatable one adds to its values in `options`."""
    parameters = {item.opts[0].removeprefix("--"): item for item in context.command.params}
    overrides: dict[str, Any] = {}
    for key, _, value in (item.strip().partition("=") for item in re.split(r",(?= *[a-z-]+=)", text)):
        if key not in _SHAPE_KEYS or not value:
            raise InvalidInputError(
                f"--shape has {key!r}; expected KEY=VALUE with a key of {', '.join(_SHAPE_KEYS)}"
            )
        parameter = parameters[key]
        name, converted = str(parameter.name), parameter.type.convert(value, parameter, context)
        overrides[name] = (*(options | overrides)[name], converted) if parameter.multiple else converted
    return overrides


def _create_shape(name: str, cluster_file: str, options: dict[str, Any]) -> JobShape:
    if any(map(sets_job_name, options["directives"])):
        raise InvalidInputError("a directive sets the job's name, by which jobs are found; use --job-name")
    resources = JobResources(
        name=name,
        cpu_count=options["slots"] * options["threads"],
        memory_bytes=options["memory"],
        gpu_count=options["gpus"],
        time_limit=int(options["time_limit"]),
        log_directory=os.path.abspath(
            os.path.expanduser(options["log_directory"] or get_home_directory() / "job-logs")
        ),
        queue=options["queue"],
        account=options["account"],
        directives=options["directives"],
        omitted_directives=options["omitted_directives"],
        shebang=options["shebang"],
    )
    setup_commands = options["setup_commands"]
    if directory := options["scratch_directory"]:
        # The job's shell expands variables, and nothing else.
        expression = re.sub(r'[\\"`]|\$(?!\w|\{\w+\})', r"\\\g<0>", os.path.expanduser(directory))
        setup_commands += (f'export TMPDIR="{expression}"', 'mkdir -p "${TMPDIR:=/tmp}"')
    settings = WorkerSettings(
        cluster_file=cluster_file,
        slot_count=options["slots"],
        thread_count=options["threads"],
        owner_only=options["owner_only"],
        drain_time=options["drain_time"],
        idle_timeout=options["idle_timeout"],
        setup_commands=setup_commands,
        teardown_commands=options["teardown_commands"],
        wrapper=options["wrapper"],
        named_resources=dict(options["resources"]),
        job_cluster_id=options["job_cluster_id"],
    )
    return JobShape(resources, settings, options["min_jobs"], options["max_jobs"])
