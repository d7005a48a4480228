"""`recell debug`"""

import datetime
import shlex
import sys

import click

from recell.cli.options import cluster_option
from recell.cli.output import print_table
from recell.client.call_reproduction import reproduce_call
from recell.client.debugging import debug_call
from recell.client.failed_calls import load_failed_calls
from recell.cluster.embedded import resolve_cluster
from recell.execution.profiling.calls import list_candidate_names
from recell.formats.errors import InvalidInputError


@click.command()
@click.argument("name")
@click.argument("number", type=click.IntRange(1), required=False)
@click.option("--list", "lists_failures", is_flag=True, help="List the failed tasks with their numbers.")
@click.option("--step", is_flag=True, help="Stop at the task's first line, as for a crash or a timeout.")
@click.option("--arguments", default="", metavar="TEXT", help="The arguments that the script had.")
@cluster_option
def command(name: str, number: int | None, lists_failures: bool, step: bool, arguments: str) -> None:
    """Repeat a failed task of NAME in this process, and inspect its exception with pdb.

    NAME is a notebook's name, or the file name of a script. NUMBER is one from --list, by default 1.
    The notebook or script runs again until it submits that task. The task's result and its changes to
    files are discarded.
    """
    if lists_failures and (number or step or arguments):
        raise InvalidInputError("--list excludes NUMBER, --step and --arguments")
    try:
        script_arguments = shlex.split(arguments)
    except ValueError as error:
        raise InvalidInputError(f"--arguments is not a valid shell command line: {error}") from None
    candidates = list_candidate_names(name, resolve_cluster().credential.user)
    if not (failures := next(filter(None, map(load_failed_calls, candidates)), None)):
        raise InvalidInputError(f"No task of {name!r} has failed in your runs of the last 7 days")
    rows = [
        (
            index,
            datetime.datetime.fromtimestamp(failure_time).strftime("%Y-%m-%d %H:%M:%S"),
            call.source.cell_index or "",
            call.description,
            call.error.partition("\n")[0][:200],
        )
        for index, (failure_time, call) in enumerate(failures, 1)
    ]
    if lists_failures:
        print_table(["NUMBER", "FAILED", "CELL", "TASK", "ERROR"], rows)
        return
    if (number := number or 1) > len(failures):
        raise InvalidInputError(
            f"NUMBER is {number}, but `recell debug {name} --list` has {len(failures)} task(s)"
        )
    call, (_, date, _, _, message) = failures[number - 1][1], rows[number - 1]
    worker = f" on {call.worker}" if call.worker else ""
    click.echo(
        f"Repeating failure {number} of {len(failures)}, {call.description}, from {date}{worker}: {message}",
        err=True,
    )
    captured = reproduce_call(call, script_arguments)
    if names := call.list_changed_variables(captured.view.environ):
        click.echo(
            f"recell: These variables are unset, or differ from the failed run's: {', '.join(names)}",
            err=True,
        )
    if not captured.is_target:
        click.echo(
            "recell: The run no longer makes that call, because its code, globals or arguments differ. "
            f"Repeating the first call of {call.targets[-1].name} that has failed now",
            err=True,
        )
    if not debug_call(captured, call, step):
        sys.exit(1)
    click.echo(f"{call.description} succeeded here. Its result and files were discarded.", err=True)
