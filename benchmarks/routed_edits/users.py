"""What the users' processes do."""

import os
import random
import time

from benchmarks.harness import RECELL_COMMAND, check_equal, run_timed
from benchmarks.routed_edits import tasks


def start_user(directory: str, member_count: int) -> None:
    """Give this process a credential of its own, and so its own fair share."""
    user = f"user-{os.getpid()}"
    cluster_file = os.path.join(directory, f"{user}.toml")
    run_timed([*RECELL_COMMAND, "credential", "issue", user, "-o", cluster_file], {})
    os.environ["RECELL_CLUSTER"] = cluster_file
    load_seasons(member_count)


def load_seasons(member_count: int) -> None:
    global seasons
    seasons = tasks.create_season.map(range(member_count * tasks.YEAR_COUNT))
    seasons.get_contents()


def run_edit(members: range) -> float:
    """Return the wait in seconds."""
    threshold, start_time, size = random.SystemRandom().random(), time.time(), tasks.YEAR_COUNT
    counts = tasks.count_hot_days.map(
        seasons[members.start * size : members.stop * size], threshold=threshold
    )
    totals = tasks.sum_counts.map([counts[index : index + size] for index in range(0, len(counts), size)])
    actual, wait = totals.result(), time.time() - start_time
    expected = [
        tasks.combine_counts([tasks.compute_count(member * size + year, threshold) for year in range(size)])
        for member in members
    ]
    check_equal(f"the totals of {members} are right", actual == expected, True)
    return wait


def occupy_slots(task_count: int, mean_duration: float) -> None:
    while task_count:
        durations = [random.uniform(0.5, 1.5) * mean_duration for _ in range(task_count)]
        tasks.occupy_slot.map(durations).result()
