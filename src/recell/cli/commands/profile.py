"""`recell profile`"""

import click

from recell.cli.options import cluster_option, json_option
from recell.cli.output import print_json
from recell.cli.store_access import run_with_store
from recell.cluster.store_client import StoreClient
from recell.execution.profiling.client import fetch_profile, find_runs
from recell.formats.errors import InvalidInputError
from recell.notebook.reporting.profile_summary import summarize_profile
from recell.notebook.reporting.profile_tables import create_run_table, format_profile


@click.command()
@click.argument("name")
@click.option(
    "--run", "run_number", type=click.IntRange(1), help="A number from --list. Default: 1, the last."
)
@click.option("--list", "lists_runs", is_flag=True, help="List the runs that executed tasks, newest first.")
@json_option
@cluster_option
def command(name: str, run_number: int | None, lists_runs: bool, as_json: bool) -> None:
    """Show where the time of the tasks of NAME went, also while they run.

    NAME is a notebook's name, or the file name of a script.
    """
    if lists_runs and run_number:
        raise InvalidInputError("--list and --run exclude each other")

    async def print_profile(store: StoreClient) -> None:
        runs = await find_runs(store, name)
        if lists_runs and as_json:
            fields = ("run_id", "user", "start_time", "end_time", "task_count")
            items = [{key: getattr(run, key) for key in fields} | {"core_s": run.core_time} for run in runs]
            print_json({"name": runs[0].name, "runs": items})
        elif lists_runs:
            click.echo("\n".join(create_run_table(runs).format_lines()))
        elif (number := run_number or 1) > len(runs):
            raise InvalidInputError(f"--run is {number}, but {runs[0].name} has {len(runs)} profiled run(s)")
        else:
            summary = summarize_profile(await fetch_profile(store, runs[number - 1]))
            print_json(summary) if as_json else click.echo(format_profile(summary))

    run_with_store(print_profile)
