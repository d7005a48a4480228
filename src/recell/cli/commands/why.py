"""`recell why`"""

import click
import msgspec

from recell.cli.notebook_options import (
    describe_runs,
    format_checkpoint,
    format_parameters,
    list_search_gaps,
    report_lost_runs,
)
from recell.cli.options import cluster_option, json_option
from recell.cli.output import print_json
from recell.client.session import get_session
from recell.notebook.dependencies import join_phrases
from recell.notebook.document import read_injected_parameters
from recell.notebook.provenance.files import NamedPath
from recell.notebook.provenance.history import History
from recell.notebook.provenance.origins import (
    NoWriterError,
    Origin,
    find_writers,
    find_writing_tasks,
    hash_output,
    trace_origin,
    trace_task_origin,
)
from recell.notebook.provenance.saved_tasks import SavedTask, load_saved_tasks
from recell.tracing.locations.paths import format_subject

MAX_LISTED_ITEMS = 12


@click.command()
@click.argument("file")
@click.option("--name", help="Search only the runs of this notebook.")
@json_option
@cluster_option
def command(file: str, name: str | None, as_json: bool) -> None:
    """Show the run, cells, parameters, inputs and versions behind the output FILE.

    FILE is identified by its content, so it may have been copied or renamed. It may be a directory.
    """
    session, path = get_session(), NamedPath(file)
    history, digests = History(session, name), hash_output(path)
    try:
        match, *others = find_writers(history, path, digests)
    except NoWriterError as error:
        tasks, gaps = ([], []) if name else load_saved_tasks(session.store)
        if not (writers := find_writing_tasks(tasks, path, digests)):
            raise NoWriterError(f"{error}. Not searched: {'; '.join(list_search_gaps(name, gaps))}") from None
        _print_writing_tasks(writers, as_json)
        return
    finally:
        report_lost_runs(history.lost_revisions)
    origin, (fields,) = trace_origin(history, match), describe_runs(session, [match.checkpoint.run])
    parameters = read_injected_parameters(match.checkpoint.sources)
    revisions = dict.fromkeys(item.checkpoint.revision for item in others)
    other_revisions = [item for item in revisions if item != match.checkpoint.revision]
    paths = list(map(format_subject, match.subjects))
    if as_json:
        counts = {"hashed_file_count": len(digests), "equal_file_count": match.equal_count}
        details = {"paths": paths, "parameters": parameters, "other_revisions": other_revisions}
        print_json(fields | counts | details | msgspec.structs.asdict(origin))
        return
    click.echo(
        f"{fields['name']}@{format_checkpoint(fields)}, run by {fields['user']} at {fields['committed_at']}, "
        f"wrote {join_phrases(paths, limit=3)}"
    )
    if not digests:
        click.echo(f"{file} has no content to compare, so this is the last run that wrote such a path")
    elif match.is_updated:
        click.echo(f"{file} was changed in place, so this is the last run that updated such a path")
    elif "" not in digests:
        click.echo(f"{match.equal_count} of the {len(digests)} files that were compared are as it wrote them")
    _print_origin(origin)
    _print_sections(origin, parameters, other_revisions)


def _print_writing_tasks(writers: dict[str, list[SavedTask]], as_json: bool) -> None:
    tasks = list({id(task): task for items in writers.values() for task in items}.values())
    origin, paths = trace_task_origin(tasks), sorted(map(format_subject, writers))
    if as_json:
        print_json(
            {"checkpoint": None, "task_count": len(tasks), "paths": paths} | msgspec.structs.asdict(origin)
        )
        return
    click.echo(
        f"{len(tasks):,} saved task(s) of a script, a failed cell or a pruned run wrote "
        f"{join_phrases(paths, limit=3)}. The record lacks their names, runs and arguments"
    )
    _print_sections(origin, {}, [])


def _print_sections(origin: Origin, parameters: dict[str, str], other_revisions: list[str]) -> None:
    sections = {
        "parameters": [format_parameters(parameters)] * bool(parameters),
        "inputs": [*origin.inputs, *origin.urls],
        "programs": origin.programs,
        "local modules": origin.local_modules,
        "environment variables": origin.environment_variables,
        "also written by": other_revisions,
    }
    for title, items in sections.items():
        if items:
            click.echo(f"{title}: {join_phrases(items, limit=MAX_LISTED_ITEMS)}")
    if origin.versions:
        click.echo("versions: " + ", ".join(map(" ".join, origin.versions.items())))


def _print_origin(origin: Origin) -> None:
    for cell in origin.cells:
        label = f"cell {cell.index}" if cell.index else "an earlier execution in the kernel"
        lines = [line for line in cell.source.splitlines() if line.strip()] or [""]
        click.echo(f"{label}{' (the writer)' * cell.is_writer}: {lines[0][:100]}{' ...' * bool(lines[1:])}")
        if cell.values:
            click.echo(
                f"  read {join_phrases(list(map(' = '.join, cell.values.items())), limit=MAX_LISTED_ITEMS)}"
            )
        if cell.volatile_reasons:
            click.echo(f"  may have unrecorded inputs or effects: {join_phrases(cell.volatile_reasons)}")
