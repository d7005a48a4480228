"""Collects a run's profile from all store nodes."""

import contextlib
from typing import NamedTuple

import msgspec

from recell.cluster.store_client import StoreClient
from recell.execution.profiling.calls import list_candidate_names
from recell.execution.profiling.messages import GET_PROFILE, LIST_PROFILED_RUNS, MAX_RUN_COUNT, ProfiledRun
from recell.execution.profiling.records import CellProfile
from recell.execution.running_work import query_store_nodes
from recell.formats.errors import InvalidInputError


class RunProfile(NamedTuple):
    """It lacks the tasks of `missing_node_count` store nodes, which did not answer."""

    run: ProfiledRun
    cells: list[CellProfile]
    missing_node_count: int


async def fetch_runs(store: StoreClient, name: str = "") -> list[ProfiledRun]:
    """Return the runs of `name`, or of any name, that executed tasks, newest first."""
    runs: dict[tuple[str, str], ProfiledRun] = {}
    for response in await query_store_nodes(store, LIST_PROFILED_RUNS, name):
        for part in response:
            if (run := runs.setdefault((part.name, part.run_id), part)) is not part:
                run.start_time = min(run.start_time, part.start_time)
                run.end_time = max(run.end_time, part.end_time)
                run.task_count += part.task_count
                run.core_time += part.core_time
    return sorted(runs.values(), key=lambda run: -run.start_time)[:MAX_RUN_COUNT]


async def find_runs(store: StoreClient, name: str) -> list[ProfiledRun]:
    """As `fetch_runs`, for a `name` that a user gave. Raises InvalidInputError if it has none."""
    for candidate in list_candidate_names(name, store.config.credential.user) if name else ():
        if runs := await fetch_runs(store, candidate):
            return runs
    names = list(dict.fromkeys(run.name for run in await fetch_runs(store)))[:10]
    raise InvalidInputError(
        f"No run of {name!r} has executed a task in the last 30 days"
        + (f". Recent runs are named: {', '.join(names)}" if names else "")
    )


async def fetch_profile(store: StoreClient, run: ProfiledRun) -> RunProfile:
    responses = await query_store_nodes(store, GET_PROFILE, (run.name, run.run_id))
    cells: dict[int, CellProfile] = {}
    for data in sorted(data for response in responses for data in response):  # Sums depend on the order.
        with contextlib.suppress(msgspec.DecodeError):  # Another release wrote it, or the disk damaged it.
            part = msgspec.msgpack.decode(data, type=CellProfile)
            if (cell := cells.setdefault(part.index, part)) is not part:
                cell.merge_profile(part)
    ordered_cells = sorted(cells.values(), key=lambda cell: cell.timeline.start_time)
    member_count = len((await store.fetch_placement()).members)  # The routes omit those that are down.
    return RunProfile(run, ordered_cells, max(member_count - len(responses), 0))
