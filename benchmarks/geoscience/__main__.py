"""Compare recell with dask.distributed on geoscience notebooks over synthetic netCDF and Zarr data.

Each workload is an xarray notebook: expensive cells, a threshold cell and a small result. Each system gets a
new cluster with imported libraries, whose start is not timed. A time is the wall time of one new process:
`recell run` for recell, and the same cells as a script for Dask. Dask's edit reads an intermediate that an
earlier script saved to Zarr. A ratio is recell's time divided by Dask's, so below 1 recell is faster.

    python -m benchmarks.geoscience vorticity rechunk --scale 0.2 --repeats 3

The exit status is 1 if a run fails, an answer differs or a ratio exceeds its maximum. Linux only.
"""

import argparse
import json
import math
import signal
import statistics
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

import numpy as np

from benchmarks.geoscience.datasets import replace_input
from benchmarks.geoscience.measurement import measure_system
from benchmarks.geoscience.workloads import WORKLOADS


def compare_answers(records: list[dict]) -> str:
    """Return "identical", "close" (relative difference up to 1e-5) or "DIFFERENT".

    Equal answers for two thresholds return "INSENSITIVE", because a stale answer would pass the comparison.
    """
    answers = defaultdict(list)
    for record in records:
        answers[record["threshold"]].append(np.array(record["answer"], dtype=float))
    if len({values[0].tobytes() for values in answers.values()}) < len(answers):
        return "INSENSITIVE"
    pairs = [(actual, expected) for expected, *others in answers.values() for actual in others]
    if all(np.array_equal(actual, expected, equal_nan=True) for actual, expected in pairs):
        return "identical"
    for actual, expected in pairs:
        tolerance = 1e-5 * np.nanmax(np.abs(expected))
        if actual.shape != expected.shape or not np.allclose(actual, expected, 0, tolerance, equal_nan=True):
            return "DIFFERENT"
    return "close"


def summarize_workload(
    name: str, records: list[dict], options: argparse.Namespace
) -> tuple[bool, dict[str, float]]:
    """Print one line for workload `name`. Return whether it passed, and its ratios by phase."""
    if failures := [record for record in records if "error" in record]:
        details = "; ".join(
            f"{item['system']} {item['phase']}: {item['error'].strip().splitlines()[-1]}" for item in failures
        )
        print(f"{name:21} FAIL  {details}", flush=True)
        return False, {}
    groups = defaultdict(list)
    for record in records:
        groups[record["system"], record["phase"]].append(record)
    ratios, columns = {}, []
    for phase in ("first", "edit") if options.edits else ("first",):
        recell_s, dask_s = (
            statistics.median(item["wall_s"] for item in groups[system, phase])
            for system in ("recell", "dask")
        )
        ratios[phase] = recell_s / dask_s
        columns.append(f"{phase} {ratios[phase]:.2f} ({recell_s:.1f}/{dask_s:.1f} s)")
    first_run = groups["recell", "first"][0]
    columns.append(f"stored/input {first_run['stored_bytes'] / first_run['input_bytes']:.2f}")
    if options.edits:
        columns.append(f"edit read {groups['recell', 'edit'][-1]['input_files_read']:.0%} of input files")
    agreement = compare_answers(records)
    maxima = {"first": options.max_first_ratio, "edit": options.max_edit_ratio}
    has_passed = agreement in ("identical", "close") and all(
        ratios[phase] <= maxima[phase] for phase in ratios
    )
    print(
        f"{name:21} {'pass' if has_passed else 'FAIL'}  {'  '.join(columns)}  answers {agreement}", flush=True
    )
    return has_passed, ratios


def parse_options(arguments: list[str] | None = None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument(
        "workloads", nargs="*", metavar="WORKLOAD", help=f"default: all of {', '.join(WORKLOADS)}"
    )
    parser.add_argument(
        "--scale", type=float, default=1, help="multiplies the time axis; 1 is 2.1 GB (default: 1)"
    )
    parser.add_argument("--chunk-divisor", type=int, default=1, help="divides the chunk size (default: 1)")
    parser.add_argument(
        "--workers", type=int, default=6, help="single-threaded workers of each system (default: 6)"
    )
    parser.add_argument(
        "--repeats", type=int, default=1, help="rounds, in alternating order of systems (default: 1)"
    )
    parser.add_argument("--edits", type=int, default=2, choices=range(3), help="edits per round (default: 2)")
    parser.add_argument(
        "--edit-delay",
        type=float,
        default=0,
        help="untimed seconds before each edit, in which a preload server can start (default: 0)",
    )
    parser.add_argument(
        "--max-first-ratio", type=float, default=math.inf, help="largest passing first-run ratio"
    )
    parser.add_argument("--max-edit-ratio", type=float, default=math.inf, help="largest passing edit ratio")
    parser.add_argument("--worker-memory-gb", type=float, help="memory limit of each worker of both systems")
    parser.add_argument("--worker-cache-gb", type=float, help="disk cache of each recell worker")
    parser.add_argument(
        "--timeout", type=float, default=300, help="seconds after which a run fails (default: 300)"
    )
    parser.add_argument(
        "--max-memory-gb", type=float, default=24, help="total memory at which a run fails (default: 24)"
    )
    parser.add_argument(
        "--max-disk-gb", type=float, default=16, help="total disk usage at which a run fails (default: 16)"
    )
    parser.add_argument(
        "--records", type=Path, help="file to which each run's measurements are appended as JSON lines"
    )
    options = parser.parse_args(arguments)
    if unknown_names := set(options.workloads) - set(WORKLOADS):
        parser.error(f"unknown workloads: {', '.join(sorted(unknown_names))}")
    if min(options.scale, options.chunk_divisor, options.workers, options.repeats) <= 0:
        parser.error("--scale, --chunk-divisor, --workers and --repeats must be positive")
    return options


def main() -> int:
    options = parse_options()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    names = options.workloads or list(WORKLOADS)
    failed_names, ratios_by_phase, current_dataset = [], defaultdict(list), None
    with tempfile.TemporaryDirectory(prefix="geo-") as temporary_directory:
        root = Path(temporary_directory, "work")
        root.mkdir()
        for workload_index, name in enumerate(names):
            if WORKLOADS[name].dataset != current_dataset:
                current_dataset = WORKLOADS[name].dataset
                input_bytes = replace_input(current_dataset, root / "input", options)
            records = []
            for repeat_index in range(options.repeats):
                for system in (
                    ("recell", "dask") if (workload_index + repeat_index) % 2 else ("dask", "recell")
                ):
                    for record in measure_system(name, system, root, options):
                        record |= {
                            "input_bytes": input_bytes,
                            "scale": options.scale,
                            "chunk_divisor": options.chunk_divisor,
                        }
                        records.append(record)
                        if options.records:
                            with open(options.records, "a") as file:
                                print(json.dumps(record), file=file)
            has_passed, ratios = summarize_workload(name, records, options)
            if not has_passed:
                failed_names.append(name)
            for phase, ratio in ratios.items():
                ratios_by_phase[phase].append(ratio)
    columns = [f"{len(names) - len(failed_names)} of {len(names)} workloads passed"]
    for phase, ratios in ratios_by_phase.items():
        mean = statistics.geometric_mean(ratios)
        columns.append(f"{phase} ratio: geometric mean {mean:.2f}, maximum {max(ratios):.2f}")
    if failed_names:
        columns.append(f"failed: {', '.join(failed_names)}")
    print(f"summary: {'; '.join(columns)}")
    return 1 if failed_names else 0


if __name__ == "__main__":
    sys.exit(main())
