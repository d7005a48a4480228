"""Times recell beside its peers on one machine. Each repeat uses a new cluster and new data."""

import argparse
import collections
import subprocess
import sys

from benchmarks.harness import print_record, start_default_cluster, summarize_samples
from benchmarks.one_machine.fanout import measure_fanout
from benchmarks.one_machine.notebook_state import measure_notebook_state

TOOLS = ["recell", "joblib", "dask", "loop", "nbclient", "dill", "marimo"]
# These suites are commands of their own, which take sizes as options.
COMMANDS = {
    "edit": ["benchmarks.edit_overhead"],
    "bundles": ["benchmarks.bundles", "local"],
    "kernel": ["benchmarks.kernel_overhead"],
    "xarray": ["benchmarks.xarray_anomaly"],
    "inputs": ["benchmarks.input_validation"],
}
SUITE_NAMES = ["fanout", "state", *COMMANDS]

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--suites", nargs="+", choices=SUITE_NAMES, default=SUITE_NAMES)
parser.add_argument("--tools", nargs="+", choices=TOOLS, default=TOOLS)
parser.add_argument("--repeats", type=int, default=3)
parser.add_argument("--tasks", type=int, default=40_000)
parser.add_argument("--state-bytes", type=int, default=10**9)
parser.add_argument("--stores", type=int, default=3)
parser.add_argument("--workers", type=int, default=12)
options = parser.parse_args()

suites = {
    "fanout": lambda root: measure_fanout(root, options.tools, options.tasks, options.tasks, options.workers),
    "state": lambda root: measure_notebook_state(root, options.tools, options.state_bytes),
}
samples = collections.defaultdict(list)
for suite in [name for name in options.suites if name in suites] * options.repeats:
    with start_default_cluster(options.stores, options.workers) as root:
        for name, seconds in suites[suite](root):
            print(f"{name}: {seconds:.3f} s", file=sys.stderr)
            samples[name].append(seconds)
for name in sorted(samples):
    print_record(name, seconds=summarize_samples(samples[name]))
for suite in filter(COMMANDS.__contains__, options.suites):
    subprocess.run([sys.executable, "-m", *COMMANDS[suite]], check=True)
