"""Tasks that each write one file, against joblib with the same number of processes and no cache."""

import argparse
import random
import shutil
import sys

from benchmarks.harness import check_equal, print_record, run_timed, start_cluster, summarize_samples

SCRIPT = """
import os, random, sys
from pathlib import Path

engine, directory, file_count, file_size = *sys.argv[1:3], *map(int, sys.argv[3:])

def write_file(index):
    Path(f"{directory}/{index}.bin").write_bytes(random.Random(f"{directory}{index}").randbytes(file_size))
    return 1

os.makedirs(directory, exist_ok=True)
if engine == "joblib":
    import joblib
    print(sum(joblib.Parallel(int(os.environ["SLOTS"]))(map(joblib.delayed(write_file), range(file_count)))))
else:
    import recell
    print(sum(recell.task(write_file).map(range(file_count)).result()))
"""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=20_000)
    parser.add_argument("--size", type=int, default=10_000)
    parser.add_argument("--slots", type=int, default=6)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--no-reruns", action="store_true", help="time only first runs")
    options = parser.parse_args()
    reruns = () if options.no_reruns else ("unchanged", "deleted")
    samples: dict[str, list[float]] = {name: [] for name in ("first_run", *reruns, "joblib")}
    with start_cluster(3, options.slots) as scratch_directory:
        environment = {"RECELL_CLUSTER": scratch_directory / "cluster/cluster.toml", "SLOTS": options.slots}
        for repetition in range(options.repeats):
            for name, times in samples.items():
                output_directory = scratch_directory / f"out-{repetition}-{name == 'joblib':d}"
                command = [
                    sys.executable,
                    "-c",
                    SCRIPT,
                    name,
                    output_directory.name,
                    options.files,
                    options.size,
                ]
                times.append(run_timed(command, environment, scratch_directory)[0])
                correct_count = sum(
                    path.read_bytes()
                    == random.Random(output_directory.name + path.stem).randbytes(options.size)
                    for path in output_directory.iterdir()
                )
                check_equal(f"correct files after {name}", correct_count, options.files)
                if name == "unchanged":
                    shutil.rmtree(output_directory)
    print_record("written_files", **{name: summarize_samples(times) for name, times in samples.items()})


if __name__ == "__main__":
    main()
