"""Times ordinary cells on their first run, in the recell kernel and in ipykernel, alternately.

The allowance is 10% of ipykernel's time plus 20 ms, 2.7 s per GB of state written and 0.3 s per GB read.
"""

import argparse
import collections
import random
import statistics
import time

from benchmarks.harness import check_equal, print_record, start_cluster, summarize_samples
from tests.support.kernels import start_kernel

# Name -> (source, bytes of state written, bytes read)
CELLS = {
    "first_cell": ("seed = {seed}", 0, 0),
    "imports": ("import numpy as np, pandas as pd, xarray as xr, matplotlib.pyplot as plt", 0, 0),
    "trivial": ("offset = seed + 1", 0, 0),
    "global_loop": ("total = 0\nfor i in range(5_000_000):\n    total += i * offset % 7\nprint(total)", 0, 0),
    "function_loop": (
        "def step(x): return (x * offset + len(str(x))) % 11\nprint(sum(step(i) for i in range(3_000_000)))",
        0,
        0,
    ),
    "frame": (
        "generator = np.random.default_rng(seed)\n"
        "frame = pd.DataFrame(dict(key=np.arange(4_000_000) % 999, x=generator.random(4_000_000)))",
        64e6,
        0,
    ),
    "groupby": ("print(frame.groupby('key').x.quantile(0.9).sum())", 0, 64e6),
    "row_loop": ("print(sum(row.x for _, row in frame.head(20_000).iterrows()))", 0, 64e6),
    "records": ("records = [dict(id=i, tags=[offset, 'a']) for i in range(100_000)]", 3e6, 0),
    "netcdf_write": (
        "for i in range(40):\n"
        "    xr.Dataset(dict(t=(('y', 'x'), generator.random((300, 400))))).to_netcdf(f'{{i}}.nc')",
        38e6,
        0,
    ),
    "netcdf_read": ("print(sum(float(xr.load_dataset(f'{{i}}.nc').t.mean()) for i in range(40)))", 0, 38e6),
    "plot": (
        "figure, axes = plt.subplots(1, 2)\naxes[0].plot(frame.x[:1000])\naxes[1].hist(frame.x[:1000]);",
        0,
        64e6,
    ),
}


def run_cells(kernel_name, root, seed):
    """Return each cell's duration and output."""
    directory = root / f"{kernel_name}-{seed}"
    directory.mkdir()
    results = {}
    with start_kernel(
        directory, {"RECELL_CLUSTER": str(root / "cluster" / "cluster.toml")}, kernel_name
    ) as kernel:
        for name, (source, _, _) in CELLS.items():
            start_time = time.perf_counter()
            text = kernel.execute_cell(f"{seed};\n{source.format(seed=seed)}").text
            results[name] = time.perf_counter() - start_time, text
    return results


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=5)
    durations = collections.defaultdict(list)
    repeat_count = parser.parse_args().repeats
    with start_cluster(3, 1) as root:
        for _ in range(repeat_count):
            seed = random.randrange(10**6)
            results = {
                kernel_name: run_cells(kernel_name, root, seed) for kernel_name in ("python3", "recell")
            }
            for name in CELLS:
                check_equal(name, results["recell"][name][1], results["python3"][name][1])
                for kernel_name, cells in results.items():
                    durations[name, kernel_name].append(cells[name][0])
    for name, (_, written_size, read_size) in CELLS.items():
        allowance = (
            1.1 * statistics.median(durations[name, "python3"])
            + 0.02
            + 2.7e-9 * written_size
            + 0.3e-9 * read_size
        )
        print_record(
            "kernel_overhead",
            cell=name,
            ipykernel_s=summarize_samples(durations[name, "python3"]),
            recell_s=summarize_samples(durations[name, "recell"]),
            allowed_s=round(allowance, 3),
        )


if __name__ == "__main__":
    main()
