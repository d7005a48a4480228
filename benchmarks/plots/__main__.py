"""Draws the plots of docs/performance.md from the measurements recorded in samples.json."""

import json
import statistics
from pathlib import Path

import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure

SAMPLES_PATH = Path(__file__).with_name("samples.json")
IMAGE_DIRECTORY = Path(__file__).parents[2] / "docs" / "images"
DESIGNED_INPUT_GB = 6000


def plot_rates(axes: Axes, rates: dict[str, list[float]], node_label: str, title: str) -> None:
    """Plot `rates`, in tasks per second by node count, with a line through the medians."""
    node_counts = list(map(int, rates))
    axes.plot(node_counts, list(map(statistics.median, rates.values())))
    for node_count, samples in zip(node_counts, rates.values(), strict=True):
        axes.plot([node_count] * len(samples), samples, "oC0")
    axes.set(title=title, xlabel=node_label, ylabel="Saved no-op tasks per second", xticks=node_counts)
    axes.set_ylim(bottom=0)
    axes.yaxis.set_major_formatter("{x:,.0f}")


def draw_throughput(samples: dict, store_axes: Axes, worker_axes: Axes) -> None:
    store_rates = samples["tasks_per_second_by_store_count"]
    plot_rates(store_axes, store_rates, "Store nodes", "T12: 6 users and 16 workers per 4 store nodes")
    linear_slope = statistics.median(store_rates["4"]) / 4
    store_axes.axline((0, 0), slope=linear_slope, color="gray", linestyle=":", label="Linear from 4 nodes")
    store_axes.axhline(50_000, color="C3", linestyle="--", label="Target rate")
    store_axes.legend()
    worker_rates = {
        worker_count: [40_000 / seconds for seconds in durations]
        for worker_count, durations in samples["seconds_for_40000_tasks_by_worker_count"].items()
    }
    plot_rates(worker_axes, worker_rates, "Workers", "One user, 40,000 tasks")


def draw_wait_distribution(samples: dict, notebook_axes: Axes, storm_axes: Axes) -> None:
    for axes, overheads, title in (
        (notebook_axes, samples["notebook_edit_overhead_seconds"], "T6: whole command, with imports"),
        (storm_axes, samples["storm_edit_overhead_seconds"], "T14: a small map in a storm"),
    ):
        axes.ecdf(overheads)
        axes.set_title(f"{title}, {len(overheads):,} edits")
        axes.set(xlabel="Overhead, s", ylabel="Cumulative share of edits", xlim=(0, 4))
    storm_axes.axvline(3, color="C3", linestyle="--", label="Target for p99")
    storm_axes.legend(loc="lower center")


def draw_group_day(samples: dict, healthy_axes: Axes, fault_axes: Axes) -> None:
    for axes, group, title, p99_target in (
        (healthy_axes, "healthy", "T29: a group's day", 10),
        (fault_axes, "disturbed", "With faults or maintenance", 15),
    ):
        for label, waits in samples["group_day_wait_seconds"][group].items():
            axes.ecdf(waits, label=f"{label} ({len(waits):,} edits)")
        axes.axvline(p99_target, color="C3", linestyle="--", label="Target for p99")
        axes.set(title=title, xlabel="Wait, s", ylabel="Cumulative share of edits", xscale="log")
        axes.set(xlim=(2, 200), xticks=(2, 3, 5, 10, 20, 50, 100))
        axes.xaxis.set_major_formatter("{x:g}")
        axes.legend(loc="lower right", fontsize="x-small")


def draw_edit_scaling(samples: dict, measured_axes: Axes, extrapolated_axes: Axes) -> None:
    """The extrapolation continues the line through the medians of the two largest sizes."""
    for system, waits_by_size in samples["edit_seconds_by_input_gb"].items():
        sizes = list(map(float, waits_by_size))
        medians = list(map(statistics.median, waits_by_size.values()))
        color = measured_axes.plot(sizes, medians, label=system)[0].get_color()
        for size, waits in zip(sizes, waits_by_size.values(), strict=True):
            measured_axes.plot([size] * len(waits), waits, ".", color=color)
        slope, intercept = statistics.linear_regression(sizes[-2:], medians[-2:])
        larger_sizes = np.geomspace(sizes[-1], DESIGNED_INPUT_GB)
        extrapolated_axes.plot(sizes, medians, "o-", color=color)
        extrapolated_axes.plot(larger_sizes, intercept + slope * larger_sizes, ":", color=color)
    measured_axes.set(title="T23, T25: measured on 72 slots", xlim=0, ylim=0)
    measured_axes.legend()
    extrapolated_axes.set(title="Dotted: extrapolated to 6 TB, not run", xscale="log", yscale="log")
    for axes in (measured_axes, extrapolated_axes):
        axes.set(xlabel="Input, GB", ylabel="Wait for the threshold edit, s")


FIGURES = {
    "throughput": draw_throughput,
    "wait-distribution": draw_wait_distribution,
    "group-day": draw_group_day,
    "edit-scaling": draw_edit_scaling,
}

if __name__ == "__main__":
    for name, draw_axes in FIGURES.items():
        figure = Figure(figsize=(10, 3.6), layout="constrained")
        draw_axes(json.loads(SAMPLES_PATH.read_text()), *figure.subplots(1, 2))
        figure.savefig(IMAGE_DIRECTORY / f"{name}.png")
