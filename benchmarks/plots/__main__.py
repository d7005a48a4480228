"""Draws the plots of docs/performance.md from the measurements recorded in samples.json."""

import json
import statistics
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure

SAMPLES_PATH = Path(__file__).with_name("samples.json")
IMAGE_DIRECTORY = Path(__file__).parents[2] / "docs" / "images"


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


if __name__ == "__main__":
    for name, draw_axes in (("throughput", draw_throughput), ("wait-distribution", draw_wait_distribution)):
        figure = Figure(figsize=(10, 3.6), layout="constrained")
        draw_axes(json.loads(SAMPLES_PATH.read_text()), *figure.subplots(1, 2))
        figure.savefig(IMAGE_DIRECTORY / f"{name}.png")
