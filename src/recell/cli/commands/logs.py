"""`recell logs`"""

import asyncio
import contextlib
import os

import click

from recell.cli.options import cluster_option
from recell.cli.store_access import run_with_store
from recell.client.task_records import format_stderr
from recell.cluster.store_client import StoreClient
from recell.execution.profiling.calls import list_candidate_names
from recell.execution.profiling.messages import LIST_ACTIVE_NAMES, READ_OUTPUT, OutputRequest, TaskText
from recell.execution.running_work import fetch_running_cells, query_store_nodes
from recell.formats.errors import ClusterUnavailableError, InvalidInputError
from recell.notebook.reporting.profile_summary import format_call
from recell.notebook.reporting.profile_tables import format_cell

POLL_INTERVAL = 0.5
MAX_LINE_SIZE = 64 * 1024


@click.command()
@click.argument("name")
@click.option("-f", "--follow", is_flag=True, help="Print further output until the run ends.")
@cluster_option
def command(name: str, follow: bool) -> None:
    """Print what the running tasks of NAME have written so far.

    NAME is a notebook's name, or the file name of a script. With --follow, wait for a run that has not begun.
    """
    with contextlib.suppress(KeyboardInterrupt):
        run_with_store(lambda store: _print_output(store, name, follow))


async def _print_output(store: StoreClient, name: str, follows: bool) -> None:
    candidates = list_candidate_names(name, store.config.credential.user)
    active_names, has_waited = await _fetch_active_names(store), False
    while active_names.isdisjoint(candidates):
        text = f"No run of {name!r} has tasks. Running: {', '.join(sorted(active_names)) or 'none'}"
        if not follows:
            raise InvalidInputError(text)
        if not has_waited:
            click.echo(f"recell: {text}. Waiting for one.", err=True)
        await asyncio.sleep(POLL_INTERVAL)
        active_names, has_waited = await _fetch_active_names(store), True
    request = OutputRequest(next(filter(active_names.__contains__, candidates)), os.urandom(16))
    printer, absence_count = _LinePrinter(), 0
    try:
        # A client is absent for a moment while it restarts its cell process or fails over.
        while absence_count < 3:
            try:
                is_active = request.name in await _fetch_active_names(store)
                response = await store.call_any(READ_OUTPUT, request)
            except ClusterUnavailableError as error:
                if not follows:
                    raise
                click.echo(f"recell: {error}", err=True)
            else:
                absence_count = 0 if is_active or response.running_count else absence_count + 1
                printer.print_texts(response.texts)
                if response.omitted_size:
                    click.echo(f"recell: {response.omitted_size:,} bytes of output omitted", err=True)
                if not follows:
                    click.echo(f"recell: {response.running_count:,} task(s) are running", err=True)
                    return
            await asyncio.sleep(POLL_INTERVAL)
    finally:
        printer.flush_lines()


async def _fetch_active_names(store: StoreClient) -> set[str]:
    responses, cells = await asyncio.gather(
        query_store_nodes(store, LIST_ACTIVE_NAMES, None), fetch_running_cells(store)
    )
    return {cell.notebook for cell in cells}.union(*responses)


class _LinePrinter:
    """Prints whole lines, each after the call that wrote it."""

    def __init__(self) -> None:
        self._unfinished: dict[tuple[int, str, int], TaskText] = {}

    def print_texts(self, texts: list[TaskText]) -> None:
        lines = []
        for text in texts:
            earlier = self._unfinished.pop(key := (text.call_id, text.worker, text.descriptor), None)
            omission = f"\n[{text.omitted_size:,} bytes omitted]\n".encode() if text.omitted_size else b""
            data = (earlier.data + omission if earlier else omission[1:]) + text.data
            # A progress bar ends its lines with a carriage return.
            size = max(data.rfind(b"\n"), data.rfind(b"\r")) + 1
            size = len(data) if text.is_final or len(data) - size > MAX_LINE_SIZE else size
            lines += _format_lines(text, data[:size])
            if size < len(data):
                text.data = data[size:]
                self._unfinished[key] = text
        click.echo("".join(lines), nl=False)

    def flush_lines(self) -> None:
        for text in self._unfinished.values():
            click.echo("".join(_format_lines(text, text.data)), nl=False)


def _format_lines(text: TaskText, data: bytes) -> list[str]:
    decoded = data.decode(errors="replace")
    cell = f"{format_cell(text.cell_index)}, " if text.cell_index else ""
    prefix = f"[{cell}{format_call(text.call)} on {text.worker}]"
    lines = (format_stderr(decoded, [], set()) if text.descriptor == 2 else decoded).splitlines()
    return [f"{prefix} {line}\n" for line in lines]
