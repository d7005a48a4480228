"""Terminal output that `export`, `import` and `inspect` share."""

import collections
import contextlib
import sys
import time
from collections.abc import Iterator, Mapping, Sequence

import click
from rich.filesize import decimal as format_size

from recell.bundle.environment import VersionDifference
from recell.bundle.summary import BundleSummary, VariableSummary
from recell.bundle.writer import ProgressCallback
from recell.formats.assumptions import find_zarr_directories
from recell.notebook.report import format_duration
from recell.tracing.locations.paths import iterate_ancestors

_MAX_LISTED_FILES = 20
_TERMINAL_INTERVAL = 0.1
_LOG_INTERVAL = 5.0
# The rate is measured over this many seconds, so that resumed work or a pause distorts it only briefly.
_RATE_WINDOW = 10.0


def print_line(text: str, is_notice: bool = False) -> None:
    """Print `text`, which may come from a foreign bundle, with control characters escaped."""
    click.echo("".join(item if item.isprintable() else ascii(item)[1:-1] for item in text), err=is_notice)


@contextlib.contextmanager
def show_progress(label: str) -> Iterator[ProgressCallback]:
    """Show bytes, rate and time left on standard error: one updated line, or a line at intervals in a log."""
    is_terminal = sys.stderr.isatty()
    samples = collections.deque([(time.monotonic(), 0)])

    def update(done_size: int, total_size: int) -> None:
        now = time.monotonic()
        if done_size < samples[-1][1]:  # Another stage has begun.
            samples.clear()
            samples.append((now, done_size))
        last_time, last_size = samples[-1]
        if done_size > last_size and now - last_time >= (
            _TERMINAL_INTERVAL if is_terminal else _LOG_INTERVAL
        ):
            while len(samples) > 1 and samples[0][0] < now - _RATE_WINDOW:
                samples.popleft()
            rate = (done_size - samples[0][1]) / (now - samples[0][0])
            samples.append((now, done_size))
            time_left = format_duration(max(total_size - done_size, 0) / rate)
            text = (
                f"{label} {format_size(done_size)} of {format_size(total_size)}, {format_size(int(rate))}/s"
            )
            text += f", {time_left} left"
            click.echo(f"\r{text}\x1b[K" if is_terminal else text, err=True, nl=not is_terminal)

    try:
        yield update
    finally:
        if is_terminal:
            click.echo("\r\x1b[K", err=True, nl=False)


def print_section(title: str, lines: Sequence[str], limit: int | None = _MAX_LISTED_FILES) -> None:
    if lines:
        print_line(f"{title} ({len(lines)}):")
        for line in lines[:limit]:
            print_line(f"  {line}")
        if limit and len(lines) > limit:
            print_line(f"  and {len(lines) - limit} more; --json lists all")


def print_differences(differences: Mapping[str, VersionDifference], other_differences: Sequence[str]) -> None:
    lines = [
        f"{name}: {item.bundle} in the bundle, {item.installed or 'not installed'} here"
        for name, item in differences.items()
    ]
    print_section("Packages that differ here; the work that uses them will rerun", lines, None)
    print_section("Other differences that will rerun work", other_differences, None)


def print_summary(summary: BundleSummary) -> None:
    print_line(
        f"{summary.name} ({summary.notebook}) by {summary.author}, checkpoint {summary.checkpoint[:12]}"
    )
    size = (
        format_size(summary.bytes) if summary.digest else f"about {format_size(summary.bytes)} uncompressed"
    )
    omitted = (
        f" ({summary.omitted_result_count} without their result)" if summary.omitted_result_count else ""
    )
    print_line(f"{summary.cell_count} cells, {summary.task_count} tasks{omitted}, {size}")
    if summary.digest:
        print_line(f"Digest: {summary.digest}")
    print_section("Extends the bundles", summary.bases)
    print_section("Variables", _format_variables(summary.variables), None)
    print_section("Variables that later cells deleted", _format_variables(summary.deleted_variables), None)
    print_section("Process settings", summary.settings, None)
    print_section("Local modules", summary.modules, None)
    # The author must see every name that a dry run would send.
    limit = _MAX_LISTED_FILES if summary.digest else None
    print_section("Written files", _format_files(summary.files), limit)
    included_sizes = {item.path: item.size for item in summary.inputs if item.size is not None}
    print_section("Included inputs", _format_files(included_sizes), limit)
    print_section("Inputs", [f"{item.path}  digest only" for item in summary.inputs if item.size is None])
    print_section("Environment", [f"{name} {version}" for name, version in summary.environment.items()], None)
    print_differences(summary.environment_differences, summary.other_differences)
    print_section("Warnings", summary.warnings)


def _format_files(sizes: Mapping[str, int]) -> list[str]:
    """The files of a Zarr array or group share one line."""
    directories, totals = find_zarr_directories(sizes), collections.Counter[str]()
    for path, size in sizes.items():
        totals[next((f"{item}/" for item in iterate_ancestors(path) if item in directories), path)] += size
    return [f"{path}  {format_size(size)}" for path, size in totals.items()]


def _format_variables(variables: Mapping[str, VariableSummary]) -> list[str]:
    return [
        f"{name}  {item.type}  {f'no value: {item.error}' if item.error else format_size(item.size)}"
        for name, item in variables.items()
    ]
