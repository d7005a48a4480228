"""Times a notebook of many cells against ipykernel, and a read of one of many objects against C pickle."""

import argparse
import collections
import itertools
import random
import statistics
import sys
import time

from benchmarks.harness import (
    check_equal,
    print_record,
    run_with_empty_cache,
    start_cluster,
    summarize_samples,
    write_notebook,
)
from tests.support.kernels import start_kernel

OBJECT_CELLS = {
    "create": """import dataclasses, pickle, time
@dataclasses.dataclass
class Station:
    number: int
    name: str
    height: float
stations = [Station(i, f"station {{i}}", i / {seed}) for i in range({count})]""",
    "read": "print(stations[5].name)",
    "read_again": "print(stations[6].name)",
    "pickle": "start = time.perf_counter(); out = pickle.dumps(stations); print(time.perf_counter() - start)",
    "load": "start = time.perf_counter(); new = pickle.loads(out); print(time.perf_counter() - start)",
}


def run_in_kernel(kernel_name, directory, environment, sources):
    """Return the seconds and the output of each of `sources`."""
    durations, texts = [], []
    with start_kernel(directory, environment, kernel_name) as kernel:
        for index, source in enumerate(sources):
            start_time = time.perf_counter()
            texts.append(kernel.execute_cell(source, f"cell{index}").text)
            durations.append(time.perf_counter() - start_time)
    return durations, texts


def time_many_cells(mode, directory, environment, cell_count):
    """Return the seconds of a first run, with start-up, and of a cell in its first and last tenth."""
    seed = random.randrange(10**9)
    assignments = (f"v{index + 1} = v{index} + {seed}" for index in range(cell_count - 2))
    sources = [f"v0 = {seed}", *assignments, f"print(v{cell_count - 2})"]
    start_time = time.perf_counter()
    if mode == "command":
        write_notebook(
            directory / "long.ipynb",
            [*sources[:-1], f"assert v{cell_count - 2} == {seed * (cell_count - 1)}"],
        )
        seconds, report = run_with_empty_cache(directory / "long.ipynb", sys.executable, environment)
        durations = [cell["wall_s"] for cell in report["cells"]]
    else:
        durations, texts = run_in_kernel(mode, directory, environment, sources)
        seconds = time.perf_counter() - start_time
        check_equal("output", texts[-1], f"{seed * (cell_count - 1)}\n")
    first, last = (
        statistics.mean(part) for part in (durations[10 : cell_count // 10], durations[-cell_count // 10 :])
    )
    return {"total_s": seconds, "first_cells_ms": 1000 * first, "last_cells_ms": 1000 * last}


def time_many_objects(directory, environment, object_count):
    """Return the seconds of each cell. `restored_read` is a new cell in a kernel that restored them."""
    seed = random.randrange(1, 10**9)
    sources = [source.format(seed=seed, count=object_count) for source in OBJECT_CELLS.values()]
    _, expected = run_in_kernel("python3", directory, environment, sources)
    durations, texts = run_in_kernel("recell", directory, environment, sources[:-2])
    check_equal("outputs", texts, expected[:-2])
    (_, duration), (_, text) = run_in_kernel(
        "recell", directory, environment, [sources[0], "print(stations[7].name)"]
    )
    check_equal("restored output", text, "station 7\n")
    seconds = dict(zip(OBJECT_CELLS, [*durations, *map(float, expected[-2:])], strict=True)) | {
        "restored_read": duration
    }
    return {f"{name}_s": value for name, value in seconds.items()}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    modes = ["python3", "recell", "command", "objects"]
    parser.add_argument(
        "--modes", nargs="+", choices=modes, default=modes, help="two kernels, `recell run`, and the objects"
    )
    parser.add_argument("--cells", type=int, default=3000)
    parser.add_argument("--objects", type=int, default=10**6)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    samples = collections.defaultdict(list)
    with start_cluster(3, 1) as root:
        environment = {"RECELL_CLUSTER": str(root / "cluster" / "cluster.toml")}
        for repeat, mode in itertools.product(range(options.repeats), options.modes):
            (directory := root / f"{mode}{repeat}").mkdir()
            variables = environment | {"RECELL_NAME": f"benchmark/{directory.name}"}
            samples[mode].append(
                time_many_objects(directory, variables, options.objects)
                if mode == "objects"
                else time_many_cells(mode, directory, variables, options.cells)
            )
    for mode, items in samples.items():
        fields = {name: summarize_samples([item[name] for item in items]) for name in items[0]}
        print_record("large_notebooks", mode=mode, **fields)


if __name__ == "__main__":
    main()
