"""Microseconds per operation without a tracer, with seccomp notifications and with ptrace.

python -m benchmarks.tracing_overhead
"""

import collections
import contextlib
import json
import os
import sys
import tempfile
import time
from pathlib import Path

from benchmarks.harness import print_record, run_timed, summarize_samples
from recell.tracing.tracer import start_tracer
from recell.tracing.view import capture_view

# Each operation's repeat count, and the source of one repetition, which is observed as one task.
OPERATIONS = {
    "empty task": (20_000, "pass"),
    "task that opens one file": (2000, "os.close(os.open('0', os.O_RDONLY))"),
    "task that writes one file": (500, "Path('output').write_bytes(b'1')"),
    "1,000 opens of distinct inputs": (5, "for i in range(1000): os.close(os.open(str(i), os.O_RDONLY))"),
    "1,000 stats of a library file": (5, "for _ in range(1000): os.stat(os.__file__)"),
    "import xarray": (1, "import xarray"),
}


def measure_operations(backend: str) -> dict[str, float]:
    for index in range(1000):
        Path(str(index)).touch()
    view, start = capture_view("."), time.perf_counter()
    tracer = None if backend == "none" else start_tracer()
    microseconds = {"start the tracer": (time.perf_counter() - start) * 1e6}
    for name, (repeat_count, source) in OPERATIONS.items():
        code, namespace = compile(source, name, "exec"), {"os": os, "Path": Path}
        start = time.perf_counter()
        for _ in range(repeat_count):
            with tracer.observe(view, stage_writes=True) if tracer else contextlib.nullcontext():
                exec(code, namespace)
        microseconds[name] = (time.perf_counter() - start) / repeat_count * 1e6
    return microseconds


def main() -> None:
    samples = collections.defaultdict(lambda: collections.defaultdict(list))
    for backend in ["none", "seccomp", "ptrace"] * 5:
        _, output = run_timed([sys.executable, "-m", __spec__.name, backend], {"RECELL_TRACER": backend})
        for name, value in json.loads(output).items():
            samples[name][f"{backend}_us"].append(value)
    for name, columns in samples.items():
        summaries = {column: summarize_samples(values) for column, values in columns.items()}
        print_record("tracing_overhead", operation=name, **summaries)


if __name__ == "__main__":
    if len(sys.argv) > 1:
        with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
            print(json.dumps(measure_operations(sys.argv[1])))
    else:
        main()
