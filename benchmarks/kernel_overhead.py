"""Times ordinary cells on their first run, in the recell kernel and in ipykernel, alternately.

The allowance is 10% of ipykernel's time plus 20 ms, 2.7 s per GB of state written and 0.3 s per GB read.
"""

import argparse
import collections
import random
import statistics
import time
from pathlib import Path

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


def run_cells(kernel_name, root, seed, launcher, samples):
    """Return each cell's output. Add its durations to `samples[kernel_name, cell]`, by stage."""
    directory = root / f"{kernel_name}-{seed}"
    directory.mkdir()
    environment = {"RECELL_CLUSTER": str(root / "cluster" / "cluster.toml")}
    outputs, times = {}, [time.perf_counter()]

    def add_sample(name, seconds_by_stage):
        times.append(time.perf_counter())
        samples[kernel_name, name].append({"wall": times[-1] - times[-2], **seconds_by_stage})

    with start_kernel(directory, environment, kernel_name, launcher) as kernel:
        add_sample("kernel_start", {})
        for name, (source, _, _) in CELLS.items():
            execution = kernel.execute_cell(f"{seed};\n{source.format(seed=seed)}")
            add_sample(name, execution.reply.get("seconds_by_stage", {}))
            outputs[name] = execution.text
    samples[kernel_name, "all_cells"].append({"wall": times[-1] - times[1]})
    return outputs


def run_both_kernels(root, launcher, samples):
    """Run the cells with a new seed in both kernels, and check that their outputs are equal."""
    seed = random.randrange(10**6)
    expected = run_cells("python3", root, seed, launcher, samples)
    check_equal("outputs", run_cells("recell", root, seed, launcher, samples), expected)


def summarize_stages(samples):
    """Return the median milliseconds of each stage, longest first."""
    stages = set().union(*samples) - {"wall"}
    medians = {stage: statistics.median(sample.get(stage, 0) for sample in samples) for stage in stages}
    ranked = collections.Counter(medians).most_common()
    return {stage: milliseconds for stage, seconds in ranked if (milliseconds := round(1000 * seconds))}


def print_cell(name, peer_samples, own_samples):
    peer, own = (summarize_samples([item["wall"] for item in items]) for items in (peer_samples, own_samples))
    fields = {"cell": name, "ipykernel_s": peer, "recell_s": own}
    if name in CELLS:
        _, written_size, read_size = CELLS[name]
        allowance = 1.1 * peer["median"] + 0.02 + 2.7e-9 * written_size + 0.3e-9 * read_size
        fields["allowed_s"] = round(allowance, 3)
    if stages := summarize_stages(own_samples):
        fields |= {"ipykernel_ms": summarize_stages(peer_samples), "recell_ms": stages}
    print_record("kernel_overhead", **fields)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--timeline", action="store_true", help="also report the time in each stage")
    options = parser.parse_args()
    launcher = Path(__file__).with_name("kernel_timeline.py") if options.timeline else None
    samples = collections.defaultdict(list)
    with start_cluster(3, 1) as root:
        for _ in range(options.repeats):
            run_both_kernels(root, launcher, samples)
    for name in ("kernel_start", *CELLS, "all_cells"):
        print_cell(name, samples["python3", name], samples["recell", name])


if __name__ == "__main__":
    main()
