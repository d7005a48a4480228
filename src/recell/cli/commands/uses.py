"""`recell uses`"""

from collections.abc import Iterable, Mapping
from typing import Any

import click

from recell.cli.notebook_options import describe_runs, format_checkpoint, list_search_gaps, report_lost_runs
from recell.cli.options import cluster_option, json_option
from recell.cli.output import print_json
from recell.client.session import get_session
from recell.notebook.dependencies import join_phrases
from recell.notebook.provenance.dependents import find_dependents
from recell.notebook.provenance.files import NamedPath
from recell.notebook.provenance.history import History
from recell.notebook.provenance.saved_tasks import load_saved_tasks
from recell.tracing.locations.paths import format_subject

MAX_LISTED_ITEMS = 12

_EVIDENCE_TITLES = {
    "content": "read the same content as",
    "path": "read, with a matching path and any content,",
    "derived": "read the dependent output",
}


@click.command()
@click.argument("file")
@click.option("--name", help="Search only the runs of this notebook.")
@json_option
@cluster_option
def command(file: str, name: str | None, as_json: bool) -> None:
    """List the notebooks and outputs that depend on the input FILE, in any of their runs.

    FILE may be a directory, and need not exist any more.
    """
    session = get_session()
    history = History(session, name)
    saved_tasks, task_gaps = ([], []) if name else load_saved_tasks(session.store)
    dependents, tasks = find_dependents(history, saved_tasks, NamedPath(file))
    task_inputs = {format_subject(subject): kind for subject, kind in tasks.inputs.items()}
    task_outputs, gaps = list(map(format_subject, tasks.outputs)), list_search_gaps(name, task_gaps)
    report_lost_runs(history.lost_revisions)
    heads = {item.run.name: item for item in reversed(history.checkpoints)}
    runs: list[dict[str, Any]] = [
        fields
        | {
            "is_last": heads[fields["name"]] is item.checkpoint,
            "inputs": {format_subject(subject): kind for subject, kind in item.inputs.items()},
            "cells": item.cell_numbers,
            "outputs": list(map(format_subject, item.outputs)),
        }
        for item, fields in zip(
            dependents, describe_runs(session, [item.checkpoint.run for item in dependents]), strict=True
        )
    ]
    if as_json:
        task_fields = {"task_count": tasks.task_count, "inputs": task_inputs, "outputs": task_outputs}
        lost_revisions = sorted(history.lost_revisions)
        print_json(
            {"runs": runs, "tasks": task_fields, "lost_revisions": lost_revisions, "not_searched": gaps}
        )
        return
    for notebook in dict.fromkeys(run["name"] for run in runs):
        newest, *earlier = selected = [run for run in runs if run["name"] == notebook]
        age = "its last run" if newest["is_last"] else "not its last run"
        click.echo(
            f"{notebook}@{format_checkpoint(newest)}, {age}, by {newest['user']}"
            + f", and {len(earlier):,} earlier" * bool(earlier)
        )
        inputs = {path: kind for run in reversed(selected) for path, kind in run["inputs"].items()}
        _print_dependent(inputs, newest["cells"], {path for run in selected for path in run["outputs"]})
    if tasks.task_count:
        click.echo(f"{tasks.task_count:,} saved task(s) of scripts, failed cells or pruned runs")
        _print_dependent(task_inputs, [], task_outputs)
    elif not runs:
        click.echo(
            f"None of {len(history.checkpoints):,} committed runs, and none of {len(saved_tasks):,} "
            f"saved tasks that wrote files, read {file}"
        )
    click.echo(f"recell: Not searched: {'; '.join(gaps)}", err=True)


def _print_dependent(inputs: Mapping[str, str], cell_numbers: list[int], outputs: Iterable[str]) -> None:
    sections = {
        title: [path for path in inputs if inputs[path] == kind] for kind, title in _EVIDENCE_TITLES.items()
    }
    sections["dependent cells:"] = list(map(str, cell_numbers))
    sections["dependent outputs:"] = sorted(outputs, key=lambda path: (path.count("/"), path))
    for title, items in sections.items():
        if items:
            click.echo(f"  {title} {join_phrases(items, limit=MAX_LISTED_ITEMS)}")
