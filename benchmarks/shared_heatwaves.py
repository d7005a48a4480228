"""Times the heatwave example in a shared DIRECTORY, beside the limits of that file system.

`generate`, `bare-check` and `bare-read` run on all worker machines at once, each with its own --shard. The
slowest machine's time is the limit for checking the inputs and for the reading cell. `expect` computes the
answers without recell, from its own copy of the data. `first-run` and `edit` are compared with them.
"""

import argparse
import json
import os
import random
import sys
import tempfile
import time
import uuid
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from pathlib import Path

import netCDF4
import numpy as np

from benchmarks.harness import (
    check_equal,
    drop_inode_cache,
    print_record,
    run_with_empty_cache,
    write_notebook,
)
from benchmarks.heatwave_project import EDITED_CELL, HeatwaveProject, load_sources, read_answer
from examples.heatwaves.generate_data import YEAR_COUNT, generate_data, write_file

THRESHOLD_COUNT = 32
CHECK_THREAD_COUNT = 32


def generate_shard(options: argparse.Namespace) -> None:
    (options.directory / "data").mkdir(parents=True, exist_ok=True)
    write = partial(write_file, options.directory / "data", file_count=options.files, seed=options.seed)
    with ProcessPoolExecutor(options.slots) as pool:
        list(pool.map(write, range(options.shard[0], options.files, options.shard[1]), chunksize=8))


def write_expected_answers(options: argparse.Namespace) -> None:
    thresholds = [random.uniform(28, 34) for _ in range(THRESHOLD_COUNT)]
    with tempfile.TemporaryDirectory() as root:
        project = HeatwaveProject(Path(root), Path(root))
        generate_data(project.data_directory, options.files, options.seed)
        project.prepare_reference()
        answers = [b"".join(answer).hex() for answer in project.compute_answers(thresholds)]
    (options.directory / "expected.json").write_text(json.dumps(list(zip(thresholds, answers, strict=True))))


def read_warm_season(path: Path) -> None:
    with netCDF4.Dataset(path) as dataset:
        dataset["tasmax"][120:273].filled(np.nan)


def time_bare_loop(options: argparse.Namespace) -> None:
    paths = sorted((options.directory / "data").iterdir())[options.shard[0] :: options.shard[1]]
    is_check = options.step == "bare-check"
    start_time = time.perf_counter()
    with ThreadPoolExecutor(CHECK_THREAD_COUNT) if is_check else ProcessPoolExecutor(options.slots) as pool:
        list(pool.map(os.stat if is_check else read_warm_season, paths, chunksize=8))
    print_record(options.step, files=len(paths), wall_s=round(time.perf_counter() - start_time, 2))


def time_notebook(options: argparse.Namespace) -> None:
    expected_path = options.directory / "expected.json"
    (threshold, expected_answer), *unused_answers = json.loads(expected_path.read_text())
    expected_path.write_text(json.dumps(unused_answers))
    sources = load_sources()
    sources[1] += f"\ndata_directory = {str(options.directory / 'data')!r}"
    sources[EDITED_CELL - 1] = f"threshold = {threshold}"
    directory = options.directory / f"user-{options.user}"
    directory.mkdir(exist_ok=True)
    notebook_path = directory / f"{directory.name}.ipynb"
    write_notebook(notebook_path, sources)
    seconds, report = run_with_empty_cache(notebook_path, options.python, {})
    check_equal("answer", b"".join(read_answer(directory)).hex(), expected_answer)
    cells = report["cells"]
    executed_count = sum(cell["tasks"]["executed"] for cell in cells)
    if options.step == "edit":
        check_equal("statuses", {cell["status"] for cell in cells[: EDITED_CELL - 1]}, {"restored"})
        check_equal("executed tasks", executed_count, options.files // YEAR_COUNT)
    cell_seconds = [round(cell["wall_s"], 2) for cell in cells]
    print_record(
        options.step,
        start=report["start"],
        wall_s=round(seconds, 2),
        cell_s=cell_seconds,
        executed=executed_count,
    )


STEPS = {
    "generate": generate_shard,
    "expect": write_expected_answers,
    "bare-check": time_bare_loop,
    "bare-read": time_bare_loop,
    "first-run": time_notebook,
    "edit": time_notebook,
}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("step", choices=STEPS)
    parser.add_argument("directory", type=lambda text: Path(text).absolute())
    parser.add_argument("--files", type=int, default=40_000)
    parser.add_argument("--seed", type=int, default=0, help="the same for `generate` and `expect`")
    parser.add_argument("--shard", type=int, nargs=2, default=(0, 1), metavar=("INDEX", "COUNT"))
    parser.add_argument("--slots", type=int, default=3, help="processes of this machine")
    parser.add_argument("--user", default=uuid.uuid4().hex, help="names the notebook; by default a new one")
    parser.add_argument("--python", default=sys.executable, help="runs recell, with RECELL_CLUSTER")
    parser.add_argument("--drop-caches", action="store_true", help="empty the inode cache first")
    arguments = parser.parse_args()
    if arguments.drop_caches:
        drop_inode_cache()
    STEPS[arguments.step](arguments)
