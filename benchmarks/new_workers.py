"""Times the archive's edit on new workers, which cache nothing, and plain TCP between the same machines.

DIRECTORY holds an archive after its first run (`benchmarks.archive`), and the cluster has no other workers.
Run the role `store` on each store machine, `worker` on each worker machine and `client` once, all with the
same options. `new_workers.sh` does that on one machine. In each round, the worker machines start a worker,
the client edits, the workers stop, and the machines download as many bytes again over plain TCP.

Both rates come from the counters of the worker machines' network interfaces. Each is the mean from 2% to 98%
of the bytes, so it includes every stall but not the client's start. The machines' clocks need not agree.
"""

import argparse
import contextlib
import itertools
import os
import socket
import socketserver
import struct
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import numpy as np
import psutil

from benchmarks.archive.data import Archive
from benchmarks.archive.workloads import Workload
from benchmarks.harness import RECELL_COMMAND, print_record
from recell.cluster.config import load_config

BLOCK_SIZE = 256 * 1024
STREAMS_PER_ROUTE = 2
SAMPLE_INTERVAL = 0.01
MEASURED_FRACTIONS = (0.02, 0.98)
# The index of a round, and the number of blocks that a store machine sends to all workers together in it.
TRANSFER_REQUEST = struct.Struct("<2Q")


class Link:
    """JSON lines between the client and one worker machine."""

    def __init__(self, connection: socket.socket) -> None:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._connection, self._reader = connection, connection.makefile("rb")

    def send_value(self, value: object) -> None:
        self._connection.sendall(msgspec.json.encode(value) + b"\n")

    def receive_value(self):
        return msgspec.json.decode(self._reader.readline())

    def exchange_value(self, value: object = None):
        self.send_value(value)
        return self.receive_value()


def run_store(options: argparse.Namespace) -> None:
    block, counters = os.urandom(BLOCK_SIZE), {}

    class Sender(socketserver.BaseRequestHandler):
        def handle(self):
            request = self.request.recv(TRANSFER_REQUEST.size, socket.MSG_WAITALL)
            counter = counters.setdefault(request, itertools.count())
            while next(counter) < TRANSFER_REQUEST.unpack(request)[1]:
                self.request.sendall(block)

    socketserver.ThreadingTCPServer.request_queue_size = 4096
    socketserver.ThreadingTCPServer.allow_reuse_address = True
    socketserver.ThreadingTCPServer(("", options.port + 1), Sender).serve_forever()


def download_blocks(address: tuple[str, int], request: bytes) -> None:
    buffer = bytearray(BLOCK_SIZE)
    with socket.create_connection(address) as connection:
        connection.sendall(request)
        while connection.recv_into(buffer):
            pass


@contextlib.contextmanager
def sample_traffic(interface: str):
    """Yield a growing list of (seconds since the start, bytes received since the previous sample)."""

    def read_counter() -> int:
        return psutil.net_io_counters(pernic=True)[interface].bytes_recv

    def record_samples(previous_size: int) -> None:
        while not is_finished.wait(SAMPLE_INTERVAL):
            samples.append((time.perf_counter() - start_time, (size := read_counter()) - previous_size))
            previous_size = size

    samples, start_time, is_finished = [], time.perf_counter(), threading.Event()
    (thread := threading.Thread(target=record_samples, args=[read_counter()], daemon=True)).start()
    yield samples
    is_finished.set()
    thread.join()


def run_worker(options: argparse.Namespace) -> None:
    while (connection := socket.socket()).connect_ex((options.client, options.port)):
        time.sleep(0.5)
    link, interface = Link(connection), find_interface(connection.getsockname()[0])
    addresses = [(host, options.port + 1) for host in list_store_hosts(options)] * STREAMS_PER_ROUTE
    command = [*RECELL_COMMAND, "node", options.cluster, "--slots", str(options.slots)]
    for round_index in range(options.rounds * len(options.interfaces)):
        with subprocess.Popen(command) as worker:
            try:
                time.sleep(options.start_delay)
                link.exchange_value()
                with sample_traffic(interface) as samples:
                    link.exchange_value()
            finally:
                worker.terminate()
        request = TRANSFER_REQUEST.pack(round_index, link.exchange_value(samples))
        with sample_traffic(interface) as samples, ThreadPoolExecutor(len(addresses)) as pool:
            list(pool.map(download_blocks, addresses, itertools.repeat(request)))
            time.sleep(2 * SAMPLE_INTERVAL)
        link.exchange_value(samples)


def find_interface(host: str) -> str:
    return next(
        name for name, items in psutil.net_if_addrs().items() for item in items if item.address == host
    )


def list_store_hosts(options: argparse.Namespace) -> set[str]:
    return {node.host for node in load_config(options.cluster).store_nodes}


def summarize_traffic(sample_lists: list[list]) -> dict:
    times, sizes = np.array(sorted(itertools.chain(*sample_lists))).T
    fractions = sizes.cumsum() / sizes.sum()
    start_time, end_time = times[np.searchsorted(fractions, MEASURED_FRACTIONS)]
    return {
        "mb": round(sizes.sum() / 1e6),
        "mb_per_s": round(sizes.sum() * np.ptp(MEASURED_FRACTIONS) / (end_time - start_time) / 1e6),
        "start_s": round(start_time, 2),
        "deciles_s": times[np.searchsorted(fractions, np.arange(1, 10) / 10)].round(2).tolist(),
        "end_s": round(end_time, 2),
    }


def sum_downloaded_inputs(cluster: str) -> float:
    """Return uncompressed bytes. An input counts twice if two workers fetched it, but not for a hedge."""
    time.sleep(3)  # The status of a worker can be out of date.
    command = [*RECELL_COMMAND, "cluster", "status", "--json"]
    status = subprocess.run(command, env=os.environ | {"RECELL_CLUSTER": cluster}, capture_output=True).stdout
    nodes = msgspec.json.decode(status)["nodes"] if status else []
    return sum(node.get("metrics", {}).get("worker_cache_miss_bytes_total", 0) for node in nodes)


def run_client(options: argparse.Namespace) -> None:
    def broadcast_value(value: object = None) -> None:
        for link in links:
            link.send_value(value)

    def gather_values() -> list:
        return [link.receive_value() for link in links]

    with socket.create_server(("", options.port), backlog=options.machines) as server:
        links = [Link(server.accept()[0]) for _ in range(options.machines)]
    for interface in options.interfaces * options.rounds:
        workload = Workload(Archive.load(options.directory), interface, interface, options.cluster)
        gather_values()
        broadcast_value()
        run = workload.run_edit()
        input_size = sum_downloaded_inputs(options.cluster)
        gather_values()
        broadcast_value()
        edit = summarize_traffic(gather_values())
        broadcast_value(round(edit["mb"] * 1e6 / BLOCK_SIZE / len(list_store_hosts(options))))
        tcp = summarize_traffic(gather_values())
        broadcast_value()
        print_record(
            "new_workers",
            system=interface,
            fraction_of_tcp=round(edit["mb_per_s"] / tcp["mb_per_s"], 2),
            wall_s=round(run.seconds, 2),
            cell_s=[round(cell["wall_s"], 2) for cell in run.report["cells"]],
            input_mb=round(input_size / 1e6),
            edit=edit,
            tcp=tcp,
        )


def main() -> None:
    roles = {"store": run_store, "worker": run_worker, "client": run_client}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("role", choices=roles)
    parser.add_argument("directory", type=lambda text: Path(text).absolute())
    parser.add_argument("--cluster", type=os.path.abspath, required=True, help="a cluster file or node file")
    parser.add_argument("--client", metavar="HOST", required=True)
    parser.add_argument("--machines", type=int, required=True, help="the number of worker machines")
    parser.add_argument("--slots", type=int, default=3)
    parser.add_argument("--port", type=int, default=7600, help="the client's; store machines use the next")
    parser.add_argument("--interfaces", nargs="+", choices=("tasks", "xarray"), default=["tasks"])
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--start-delay", type=float, default=4, help="seconds for a worker to register")
    options = parser.parse_args()
    roles[options.role](options)


if __name__ == "__main__":
    main()
