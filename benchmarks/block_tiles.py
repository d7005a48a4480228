"""Times reductions of saved Dask blocks on one machine, with three ways of dividing them into tasks.

`tiles` is the planner's own. `blocks` makes a task of each 1 MiB of blocks, and `subtrees` of each 7 MiB, in
both cases along Dask's tree. Each design gets a new cluster and new blocks. `first` is the first reduction,
which gathers the blocks in the workers' caches. The later ones select from a different member on each time.
Every answer is compared with that of Dask's threaded scheduler, bit for bit.
"""

import argparse
import random
import time
from collections import Counter
from pathlib import Path

import dask.array as da
import numpy as np
import psutil
import xarray as xr

import recell
from benchmarks.harness import print_record, start_cluster
from recell.client.dask.graph import costs
from recell.client.dask.planning.tiles import compute_tile_shape
from recell.client.session import close_session, start_session
from recell.cluster.config import load_config

# MAX_TILE_SIZE and MIN_ROUTED_SIZE
DESIGNS = {
    "blocks": (0, 2**20),
    "subtrees": (0, 7 * 2**20),
    "tiles": (costs.MAX_TILE_SIZE, costs.MIN_ROUTED_SIZE),
}
ANALYSES = {
    "count": lambda field, threshold: (field > threshold).sum(["member", "time"]),
    "member_means": lambda field, threshold: field.where(field > threshold).mean("time"),
    "weighted_series": lambda field, threshold: field.weighted(np.cos(field.cell * threshold / 1e4)).sum(
        "cell"
    ),
}


def read_cpu_times(directory: Path) -> Counter:
    """Return the CPU seconds of the stores, and of the workers with their tasks."""
    times = Counter()
    for path in directory.glob("cluster/run/*.pid"):
        role, process = path.stem.partition("-")[0], psutil.Process(int(path.read_text().split()[0]))
        if role in ("store", "worker"):
            times[role] += sum(sum(item.cpu_times()[:4]) for item in (process, *process.children(True)))
    return times


def measure_design(design: str, options: argparse.Namespace, directory: Path) -> None:
    costs.MAX_TILE_SIZE, costs.MIN_ROUTED_SIZE = DESIGNS[design]
    compute_tile_shape.cache_clear()
    session = start_session(str(directory), load_config(directory / "cluster/cluster.toml"))
    shape = (options.members, 40 * 120, round(options.megabytes * 1e6 / 480))
    blocks = da.random.default_rng().random(shape, np.float32, chunks=(1, 120, -1))
    fields = [
        xr.DataArray(blocks.persist(scheduler=scheduler), dims=("member", "time", "cell"))
        for scheduler in (recell.dask_get, "threads")
    ]
    edits = [(name, name, first_member) for name in ANALYSES for first_member in range(4)]
    for label, name, first_member in [("first", "count", 0), *edits]:
        threshold = random.random() / 2
        saved, local = (ANALYSES[name](field[first_member:], threshold) for field in fields)
        start_times, start, client_start = read_cpu_times(directory), time.perf_counter(), time.process_time()
        with session.submitter.record_tasks() as log:
            actual = saved.compute(scheduler=recell.dask_get)
        times = {"wall": time.perf_counter() - start, "client": time.process_time() - client_start}
        times |= read_cpu_times(directory) - start_times
        np.testing.assert_array_equal(actual, local.compute(scheduler="threads", num_workers=4))
        seconds = {f"{role}_s": round(value, 2) for role, value in times.items()}
        print_record(label, design=design, **seconds, tasks=log.get_counts().executed)
    close_session()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("designs", nargs="+", choices=list(DESIGNS))
    parser.add_argument("--members", type=int, default=32, help="of 40 blocks each")
    parser.add_argument("--megabytes", type=float, default=0.5, help="of a block")
    parser.add_argument("--workers", type=int, default=12)
    arguments = parser.parse_args()
    for design_name in arguments.designs:
        with start_cluster(4, arguments.workers) as scratch_directory:
            measure_design(design_name, arguments, scratch_directory)
