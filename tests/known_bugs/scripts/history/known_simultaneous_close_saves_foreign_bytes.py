"""Another process writes a cell's output and closes it at the same moment. Its bytes are saved as the cell's.

Trigger: another process overwrites the open file, and closes it within 25 µs of the cell. The second run is alone.
Cause: inotify merges the two close events that `tracing/outputs/close_watch.py` counts.
Control: no other process writes.
"""

import sys

from harness import Cluster, run_scenario, write_notebook

WRITER = """
import mmap, os, random, sys, time
flags = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 1)
deadline = time.monotonic() + 120

def wait_for_flag(value):
    while flags[0] != value:
        if time.monotonic() > deadline:
            sys.exit()

while True:
    wait_for_flag(1)
    descriptor = os.open("shared.txt", os.O_WRONLY)
    os.write(descriptor, b"foreign")
    delay = random.uniform(0, 0.00005)
    flags[0] = 2
    wait_for_flag(3)
    close_time = time.perf_counter() + delay
    while time.perf_counter() < close_time:
        pass
    os.close(descriptor)
"""
CELL = """
def write_output():
    with open({flag_path!r}, "r+b") as file, mmap.mmap(file.fileno(), 1) as flags:
        descriptor = os.open("shared.txt", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
        os.write(descriptor, b"own{index:04d}")
        flags[0], deadline = 1, time.monotonic() + 0.05
        while flags[0] != 2 and time.monotonic() < deadline:
            pass
        flags[0], close_time = 3, time.perf_counter() + 0.000025
        while time.perf_counter() < close_time:
            pass
        os.close(descriptor)

write_output()
print(pathlib.Path("shared.txt").read_text())
"""


def check_output(root, is_control):
    cluster = Cluster(root).start_cluster()
    foreign_count = 0
    (flag_path := cluster.ignored_directory / "flag").write_bytes(bytes(1))
    for start in range(0, 400, 50):
        sources = ["import mmap, os, pathlib, time"]
        sources += [CELL.format(index=index, flag_path=str(flag_path)) for index in range(start, start + 50)]
        path = write_notebook(root / "project" / "a.ipynb", sources)
        writer = cluster.start_client(sys.executable, "-c", "" if is_control else WRITER, flag_path, cwd=path.parent)
        cluster.require_command("run", path)
        writer.kill()
        writer.wait()
        if foreign_count := cluster.require_command("run", path).count("foreign"):
            break
    return not foreign_count, "0 cells print foreign bytes", f"{foreign_count} cells print foreign bytes"


run_scenario(check_output)
