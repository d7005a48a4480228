"""Runs the cells in the JSON list `sys.argv[1]` in a Jupyter kernel, and again after each line of input.

With `--restart`, each repetition has a new kernel, which a preload server forks.
"""

import json
import os
import sys
from pathlib import Path

import tasks

sys.path.insert(0, str(Path(__file__).parents[2]))

from tests.support import kernels, preloading

# Longer than the cluster's retry timeout, so that the kernel reports an outage itself.
kernels.TIMEOUT = 300


def run_cells(sources, should_restart):
    """Return whether a new kernel must continue."""
    with kernels.start_kernel(Path.cwd(), {}) as kernel:
        while True:
            executions = [kernel.execute_cell(source, str(index)) for index, source in enumerate(sources)]
            streams = (content for _, content in executions[-1].outputs if content.get("name") == "stdout")
            tasks.log_event("read", **json.loads("".join(content["text"] for content in streams)))
            print("idle", flush=True)
            if not sys.stdin.readline():
                # The session ends with the kernel, before this process does.
                tasks.log_event("disconnection")
                return False
            if should_restart:
                preloading.wait_for_servers(os.getpid())
                return True


if __name__ == "__main__":
    while run_cells(json.loads(sys.argv[1]), "--restart" in sys.argv):
        pass
