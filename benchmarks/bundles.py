"""Export, import and attach times of bundles, beside restic and cp.

`local` runs everything on this machine. For separate clusters, run `export` with the author's
RECELL_CLUSTER and then `import` with the partner's, giving both the same BUNDLE location.
"""

import argparse
import contextlib
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
import zlib
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.harness import (
    RECELL_COMMAND,
    check_equal,
    print_record,
    run_timed,
    start_cluster,
    summarize_samples,
    write_notebook,
)

FIELD_SIZE = 16 * 1024**2
NAME = "benchmark/bundle"
DATA_EXPRESSIONS = {
    "random": f"rng.bit_generator.random_raw({FIELD_SIZE // 8})",
    "temperature": f"rng.standard_normal({FIELD_SIZE // 4}, 'f4') / 2 + 288",
}
# Prints the peak memory of the command that it runs, in KiB.
MEMORY_WRAPPER = (
    "import resource, subprocess, sys; subprocess.run(sys.argv[1:], check=True);"
    "print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)"
)
FIRST_VARIABLE_SCRIPT = f"""
import recell, zlib
state = recell.load_checkpoint({NAME!r})
assert zlib.crc32(state["fields"][-1].result()) == state["checksums"][-1]
"""
CHECK_SCRIPT = f"""
import recell, zlib
state = recell.load_checkpoint({NAME!r})
assert recell.task(zlib.crc32, cache=False).map(state["fields"]).result() == state["checksums"]
"""


def run_json(arguments, environment):
    """Return the wall time, JSON report and peak memory in MB of a recell command."""
    command = [sys.executable, "-S", "-c", MEMORY_WRAPPER, *RECELL_COMMAND, *arguments, "--json"]
    seconds, output = run_timed(command, environment)
    document, _, peak_size = output.strip().rpartition("\n")
    return round(seconds, 2), json.loads(document), int(peak_size) // 1024


def write_inputs(directory, options):
    """Write the same input files at every site."""
    (directory / "inputs").mkdir()
    for index in range(options.input_count):
        (directory / f"inputs/{index}").write_bytes(random.Random(index).randbytes(FIELD_SIZE))
    evict_files(directory / "inputs")


def run_notebook(directory, environment):
    """Return the wall time of `recell run` and the statuses of its cells."""
    report_path = directory / "report.json"
    command = [*RECELL_COMMAND, "run", directory / "fields.ipynb", "--name", NAME, "--report", report_path]
    seconds = round(run_timed(command, environment)[0], 2)
    return seconds, {cell["status"] for cell in json.loads(report_path.read_text())["cells"]}


def produce_results(directory, options, environment):
    """Return the times of one run whose tasks write the fields, and of one whose tasks read them."""
    stages = {
        "write_results_s": [
            "import numpy, recell, zlib\n@recell.task\ndef generate(index):\n"
            f"    rng = numpy.random.default_rng([{time.time_ns()}, index])\n"
            f"    return {DATA_EXPRESSIONS[options.data]}",
            f"fields = generate.map(range({options.field_count}))",
        ],
        "read_results_s": ["checksums = recell.task(zlib.crc32).map(fields).result()"],
    }
    if options.small_tasks:
        stages["small_tasks_s"] = [
            f"labels = recell.task(lambda index: index + {time.time_ns()}).map(range({options.small_tasks}))"
        ]
    if options.input_count:
        write_inputs(directory, options)
        stages["read_inputs_s"] = [
            f"headers = [open(f'inputs/{{index}}', 'rb').read(8) for index in range({options.input_count})]"
        ]
    cells, figures = [], {}
    for name, sources in stages.items():
        cells += sources
        write_notebook(directory / "fields.ipynb", cells)
        figures[name] = run_notebook(directory, environment)[0]
    return figures


def measure_export(bundle, environment):
    seconds, report, peak_size = run_json(["export", NAME, bundle], environment)
    return {"export_s": seconds, "bundle_gb": round(report["bytes"] / 1e9, 2), "export_client_mb": peak_size}


def measure_rerun(directory, environment):
    seconds, statuses = run_notebook(directory, environment)
    check_equal("statuses", statuses, {"restored"})
    return seconds


@contextlib.contextmanager
def attach_bundle(bundle, directory, environment):
    """Enter once the notebook is usable, and exit once the import is durable."""
    command = [*RECELL_COMMAND, "import", bundle, "-o", directory, "--attach"]
    variables = os.environ | {name: str(value) for name, value in environment.items()}
    with subprocess.Popen(
        list(map(str, command)), env=variables, stdout=subprocess.PIPE, text=True
    ) as process:
        check_equal("first word", process.stdout.readline().partition(" ")[0], "Attached")
        yield
        process.communicate()
    check_equal("exit status", process.returncode, 0)


def measure_first_use(directory, environment):
    return {
        "first_variable_s": run_timed([sys.executable, "-c", FIRST_VARIABLE_SCRIPT], environment)[0],
        "first_rerun_s": measure_rerun(directory, environment),
    }


def measure_import(bundle, directory, options, environment):
    start = time.perf_counter()
    if options.attach:
        with attach_bundle(bundle, directory, environment):
            figures = {"attach_s": time.perf_counter() - start}
            figures |= measure_first_use(directory, environment)
        figures["durable_s"] = time.perf_counter() - start
    else:
        seconds, _, peak_size = run_json(["import", bundle, "-o", directory], environment)
        figures = {"import_s": seconds, "import_client_mb": peak_size}
        figures |= measure_first_use(directory, environment)
    if options.input_count:
        write_inputs(directory, options)
        figures["rerun_hashing_inputs_s"] = measure_rerun(directory, environment)
    run_timed([sys.executable, "-c", CHECK_SCRIPT], environment)
    return {name: round(value, 2) for name, value in figures.items()}


def evict_files(directory):
    """Make the next read of each file come from the disk."""
    for path in filter(Path.is_file, directory.rglob("*")):
        with contextlib.suppress(FileNotFoundError), open(path, "rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def measure_recell(scratch, options):
    with start_cluster(3, options.workers) as directory:
        environment = {"RECELL_CLUSTER": directory / "cluster/cluster.toml", "RECELL_HOME": directory}
        figures = produce_results(directory, options, environment)
        evict_files(directory)
        figures |= measure_export(scratch / "bundle", environment)
    with start_cluster(3, options.workers) as directory:
        environment = {"RECELL_CLUSTER": directory / "cluster/cluster.toml", "RECELL_HOME": directory}
        return figures | measure_import(scratch / "bundle", directory / "project", options, environment)


def measure_peers(scratch, options):
    import numpy

    def time_durable_write(command, output_directory):
        start = time.perf_counter()
        run_timed(command, {"RESTIC_PASSWORD": "benchmark", "GOMAXPROCS": 12}, scratch)
        evict_files(scratch / output_directory)
        return time.perf_counter() - start

    def compute_checksums():
        return map_files(lambda path: zlib.crc32(path.read_bytes()))

    def map_files(function):
        with ThreadPoolExecutor() as pool:
            return list(
                pool.map(function, [scratch / f"source/{index}" for index in range(options.field_count)])
            )

    (scratch / "source").mkdir()
    map_files(
        lambda path: eval(DATA_EXPRESSIONS[options.data], {"rng": numpy.random.default_rng()}).tofile(path)
    )
    expected, restic = compute_checksums(), ["restic", "--no-cache", "--repo", "repository"]
    evict_files(scratch)
    figures = {"cp_s": time_durable_write(["cp", "-r", "source", "copy"], "copy")}
    shutil.rmtree(scratch / "copy")
    time_durable_write([*restic, "init"], ".")
    figures["restic_backup_s"] = time_durable_write([*restic, "backup", "source"], "repository")
    shutil.rmtree(scratch / "source")
    figures["restic_restore_s"] = time_durable_write(
        [*restic, "restore", "latest", "--target", "."], "source"
    )
    check_equal("restored files", compute_checksums(), expected)
    return figures


def parse_options(arguments=None):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("stage", choices=["local", "export", "import"], nargs="?", default="local")
    parser.add_argument("bundle", nargs="?")
    parser.add_argument("--size-gb", type=float, default=4)
    parser.add_argument("--data", choices=DATA_EXPRESSIONS, default="random")
    parser.add_argument("--small-tasks", type=int, default=0, help="Additional tasks with tiny results.")
    parser.add_argument("--input-gb", type=float, default=0, help="Input files that both sites have.")
    parser.add_argument("--attach", action="store_true")
    parser.add_argument("--no-peers", action="store_true")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--workers", type=int, default=12)
    options = parser.parse_args(arguments)
    options.field_count = round(options.size_gb * 1e9 / FIELD_SIZE)
    options.input_count = round(options.input_gb * 1e9 / FIELD_SIZE)
    return options


def main():
    options = parse_options()
    samples = defaultdict(list)
    if options.stage == "local":
        for measure in [measure_recell, measure_peers][: 1 if options.no_peers else 2] * options.repeats:
            with tempfile.TemporaryDirectory(prefix="recell-benchmark-") as scratch:
                for name, value in measure(Path(scratch), options).items():
                    samples[name].append(value)
        figures = {name: summarize_samples(values) for name, values in samples.items()}
    else:
        with tempfile.TemporaryDirectory(prefix="recell-benchmark-") as scratch:
            if options.stage == "export":
                figures = produce_results(Path(scratch), options, {})
                figures |= measure_export(options.bundle, {})
            else:
                figures = measure_import(options.bundle, Path(scratch), options, {})
    print_record(f"bundle_{options.stage}", **figures)


if __name__ == "__main__":
    main()
