"""Prints where the time of each timed command went, from the logs of all machines.

DIRECTORY has one subdirectory for each machine, with the `*.spans` of its one-slot workers (worker.py), its
`ROLE.samples` (sampler.py), and as `*.runs` the output of `shared_heatwaves`, `archive` or `group_day`.
Times are seconds since the command's start, so the machines' clocks must agree.
"""

import argparse
import collections
import json
from pathlib import Path
from typing import NamedTuple

import numpy as np

# Where a worker's spans overlap, the first of these states counts.
STATES = ("execute", "start", "fetch", "check", "save")
TIME_STEP_COUNT = 2000
LISTED_MACHINE_COUNT = 3


class Span(NamedTuple):
    machine: str
    worker: int
    state: str
    name: str
    start: float
    end: float
    task_count: int
    cpu_seconds: float
    runnable_seconds: float


def read_lines(path: Path) -> list:
    return [json.loads(line) for line in path.read_text().splitlines() if line.endswith(("]", "}"))]


def measure_worker_states(spans: list[Span], worker_count: int, start: float, end: float) -> dict[str, float]:
    """Return each state's share of all workers' time. Execution is divided by the scheduler's counters."""
    indexes = np.full((worker_count, TIME_STEP_COUNT), len(STATES))
    steps_per_second = TIME_STEP_COUNT / (end - start)
    for span in spans:
        first, last = (max(0, round((time - start) * steps_per_second)) for time in (span.start, span.end))
        steps = indexes[span.worker, first:last]
        np.minimum(steps, STATES.index(span.state), out=steps)
    counts = np.bincount(indexes.ravel(), minlength=len(STATES) + 1)
    shares = dict(zip((*STATES, "idle"), counts / indexes.size, strict=True))
    executions = [span for span in spans if span.state == "execute"]
    scale = shares.pop("execute") / (sum(span.end - span.start for span in executions) or 1)
    computing = scale * sum(span.cpu_seconds for span in executions)
    runnable = scale * sum(span.runnable_seconds for span in executions)
    blocked = 1 - sum(shares.values()) - computing - runnable
    return {"computing": computing, "no core": runnable, "blocked in a task": blocked, **shares}


def describe_role(machines: list[np.ndarray], start: float, end: float) -> str:
    deltas = np.array(
        [
            [np.ptp(np.interp((start, end), samples[:, 0], column)) for column in samples.T]
            for samples in machines
        ]
    )
    busy_shares = deltas[:, 1] / deltas[:, 2]
    sent, received, disk_share = deltas[:, 3:].mean(axis=0) / (end - start)
    return (
        f"CPU {busy_shares.mean():.0%} (busiest {busy_shares.max():.0%}; {deltas[:, 1].sum():.1f} s in all), "
        f"sent {sent / 1e6:.1f} and received {received / 1e6:.1f} MB/s each, disk {disk_share:.0%}"
    )


def describe_machine(spans: list[Span], origin: float) -> str:
    executions = [span for span in spans if span.state == "execute"]
    task_count = sum(span.task_count for span in executions)
    cpu_per_task = sum(span.cpu_seconds for span in executions) / max(task_count, 1)
    longest = max(spans, key=lambda span: (round(span.end - span.start, 2), span.state == "execute"))
    return (
        f"{task_count} tasks at {cpu_per_task * 1e3:.1f} ms of CPU, last span began at "
        f"{max(span.start for span in spans) - origin:.2f}, longest was {longest.state} "
        f"{longest.start - origin:.2f} to {longest.end - origin:.2f}"
    )


def print_phase(
    spans: list[Span], origin: float, worker_count: int, roles: dict[str, list[np.ndarray]]
) -> None:
    by_machine = collections.defaultdict(list)
    for span in spans:
        by_machine[span.machine].append(span)
    ends = {machine: max(span.end for span in items) for machine, items in by_machine.items()}
    machines = sorted(ends, key=ends.get)
    start = min(span.start for span in spans)
    half, most, last = np.percentile(list(ends.values()), (50, 90, 100))
    executions = [span for span in spans if span.state == "execute"]
    print(
        f"  {spans[0].name}: {sum(span.task_count for span in executions)} tasks, "
        f"{sum(span.cpu_seconds for span in executions):.1f} CPU s, {len(machines)} machines; first "
        f"{start - origin:.2f}, 50% {half - origin:.2f}, 90% {most - origin:.2f}, last {last - origin:.2f}"
    )
    shares = measure_worker_states(spans, worker_count, start, max(most, start + 1e-3))
    print("    workers until 90%:", ", ".join(f"{state} {share:.1%}" for state, share in shares.items()))
    for state in STATES:
        if durations := [span.end - span.start for span in spans if span.state == state]:
            median, p99, longest = np.percentile(durations, (50, 99, 100)) * 1e3
            print(f"    {len(durations)} x {state}: p50 {median:.0f}, p99 {p99:.0f}, max {longest:.0f} ms")
    for role, samples in roles.items():
        print(f"    {role}: {describe_role(samples, start, max(most, start + 1e-3))}")
    print("    median machine:", describe_machine(by_machine[machines[len(machines) // 2]], origin))
    for machine in machines[-LISTED_MACHINE_COUNT:]:
        print(f"    late, {machine}: {describe_machine(by_machine[machine], origin)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    directory = parser.parse_args().directory
    span_paths = sorted(directory.glob("*/*.spans"))
    spans = [
        Span(path.parent.name, index, *line)
        for index, path in enumerate(span_paths)
        for line in read_lines(path)
    ]
    roles = collections.defaultdict(list)
    for path in sorted(directory.glob("*/*.samples")):
        roles[path.stem].append(np.array(read_lines(path)))
    windows = collections.defaultdict(list)
    for path in sorted(directory.glob("*/*.runs")):
        for run in read_lines(path):
            if "start" in run and "wall_s" in run:  # A group's concurrent edits form one window.
                windows[path.stem, run["start"] if "affected" not in run else 0].append(run)
    for (label, _), runs in sorted(windows.items(), key=lambda item: item[1][0]["start"]):
        start = min(run["start"] for run in runs)
        end = max(run["start"] + run["wall_s"] for run in runs)
        print(f"{label}: {end - start:.2f} s,", runs[0] if len(runs) == 1 else f"{len(runs)} edits")
        for role, samples in roles.items():
            print(f"  {role}: {describe_role(samples, start, end)}")
        phases = collections.defaultdict(list)
        for span in spans:
            if start <= span.start < end:
                phases[span.name].append(span)
        for phase in sorted(phases.values(), key=lambda items: min(span.start for span in items)):
            print_phase(phase, start, len(span_paths), roles)


if __name__ == "__main__":
    main()
