"""Starts clusters from their node files, in a private network namespace, and injects faults."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import time
import tomllib
from pathlib import Path

import psutil

from tests.support.scenarios.processes import ProcessRunner, create_root
from tests.support.scenarios.script import (
    IS_CONTROL,
    enter_network_namespace,
    exit_with_outcome,
    require_condition,
    wait_until,
)

STORE_PORT = 7401
_clusters = []


def apply_rules(text):
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def delay_requests(method_name, condition=""):
    """Drop the requests for `method_name` that match the nft `condition`, until `release_requests`."""
    pattern = method_name.encode()[:16]
    rules = "".join(
        f"{condition} tcp dport {STORE_PORT} @th,{8 * offset},{8 * len(pattern)} 0x{pattern.hex()}"
        " meta mark set 1\n"
        for offset in range(32, 72)
    )
    apply_rules(
        "table ip timing {\nset targets { type ipv4_addr; flags dynamic; }\n"
        f"chain output {{ type filter hook output priority 0;\n{rules}}}\n"
        "chain input { type filter hook input priority 0;\nmeta mark 1 add @targets { ip daddr } drop\n}\n}"
    )


def release_requests():
    apply_rules("delete table ip timing")


class Cluster(ProcessRunner):
    """Each node has its own loopback address, and therefore counts as a machine."""

    timeout, timeout_status, stdin = 150, -signal.SIGKILL, subprocess.PIPE
    start_client, finish_client = ProcessRunner.start_process, ProcessRunner.wait_for_process

    def __init__(self, root, name="main", store_count=3, worker_count=1, network="127.0", options=()):
        super().__init__(root)
        self.working_directory, self.directory, self.processes = root, root / name, {}
        self.hosts = {f"store-{index}": f"{network}.1.{index + 1}" for index in range(store_count)}
        self.hosts |= {f"etcd-{index}": f"{network}.2.{index + 1}" for index in range(3)}
        self.hosts |= {f"worker-{index}": f"{network}.3.{index + 1}" for index in range(worker_count)}
        self.environment |= {
            "RECELL_CLUSTER": str(self.directory / "cluster.toml"),
            "IPYTHONDIR": str(self.ignored_directory / "ipython"),
        }
        _clusters.append(self)
        roles = {"store": "store", "etcd": "etcd", "worker": "worker=2"}
        hosts_path = root / f"{name}-hosts.txt"
        hosts_path.write_text(
            "".join(f"{host} {roles[node.split('-')[0]]}\n" for node, host in self.hosts.items())
        )
        self.require_command(
            "cluster", "init", "--dir", self.directory, *(options or ["--hosts", hosts_path])
        )
        (self.directory / "logs").mkdir(exist_ok=True)
        self.partition_count = tomllib.loads((self.directory / "cluster.toml").read_text())["partition_count"]

    def list_nodes(self, prefix=""):
        return sorted(path.stem for path in (self.directory / "nodes").glob(f"{prefix}*.toml"))

    def get_data_directory(self, node):
        return self.directory / "data" / node

    def read_log(self, node):
        return (self.directory / "logs" / f"{node}.log").read_text()

    def build_node_command(self, node):
        return ["recell", "node", str(self.directory / "nodes" / f"{node}.toml")]

    def is_running(self, node):
        return node in self.processes and self.processes[node].poll() is None

    def start_nodes(self, *nodes):
        for node in nodes or self.list_nodes():
            if not self.is_running(node):
                with open(self.directory / "logs" / f"{node}.log", "a") as log:
                    self.processes[node] = subprocess.Popen(
                        self.build_node_command(node),
                        env=self.environment,
                        cwd=self.directory,
                        stdin=subprocess.DEVNULL,
                        stdout=log,
                        stderr=log,
                        start_new_session=True,
                    )

    def start_cluster(self):
        self.start_nodes()
        self.require_recovery()
        return self

    def signal_nodes(self, signal_number, *nodes):
        """Signal each node's process, then its descendants."""
        parents = [psutil.Process(self.processes[node].pid) for node in nodes if self.is_running(node)]
        children = []
        for parent in parents:
            with contextlib.suppress(psutil.Error):
                children += parent.children(recursive=True)
        for process in parents + children:
            with contextlib.suppress(psutil.Error):
                process.send_signal(signal_number)

    def kill_nodes(self, *nodes):
        self.signal_nodes(signal.SIGKILL, *nodes)
        for node in set(nodes) & self.processes.keys():
            self.processes[node].wait()

    def stop_cluster(self):
        self.cleanup.close()
        self.kill_nodes(*self.processes)

    def run_python(self, source, *arguments, **options):
        return super().run_python("-c", source, *arguments, **options)

    def require_command(self, *arguments):
        return super().require_command(*arguments).stdout

    def require_python(self, source, *arguments):
        return self.get_python_output("-c", source, *arguments)

    def collect_garbage(self, keep_unused="0s"):
        return json.loads(self.require_command("gc", "--keep-unused", keep_unused, "--json"))

    def get_statuses(self):
        output = self.run_command("cluster", "status", "--json").stdout
        return {node["id"]: node for node in json.loads(output or '{"nodes": []}')["nodes"]}

    def is_recovered(self):
        """Return whether the running store nodes lead all partitions, and all are fully replicated."""
        statuses = self.get_statuses()
        stores = [statuses.get(node, {}) for node in self.list_nodes("store") if self.is_running(node)]
        return (
            all(
                store.get("state") == "up"
                and store["metrics"]["store_primary_partitions"]
                and not store["metrics"]["store_recovering_partitions"]
                and not store["metrics"]["store_unavailable_partitions"]
                for store in stores
            )
            and sum(store["metrics"]["store_primary_partitions"] for store in stores) == self.partition_count
        )

    def require_recovery(self, timeout=120):
        require_condition(
            wait_until(self.is_recovered, timeout, 0.5), f"no full replication within {timeout} s"
        )

    def delay_disk_syncs(self, node, seconds):
        """Make each durable write of the running `node` take `seconds` longer. Needs strace."""
        tracer = self.start_client(
            "strace",
            "-f",
            "-qq",
            "-o",
            os.devnull,
            "-p",
            self.processes[node].pid,
            "-e",
            "trace=fdatasync,pwrite64",
            "-e",
            f"inject=fdatasync,pwrite64:delay_enter={int(seconds * 1e6)}",
        )
        time.sleep(1)
        require_condition(tracer.poll() is None, "strace could not attach")

    def flip_bit(self, node, pattern):
        """Flip a bit at the first occurrence of `pattern` in each pack of `node`."""
        packs = [
            path
            for path in self.get_data_directory(node).glob("packs/*.pack")
            if pattern in path.read_bytes()
        ]
        for path in require_condition(packs, f"no pack of {node} has the pattern"):
            with open(path, "r+b") as file:
                file.seek(file.read().index(pattern))
                file.write(bytes([pattern[0] ^ 1]))

    def pause_store_at_request(self, method_name, start_client):
        """Call `start_client`, and send SIGSTOP to a store node just before `method_name` reaches it.

        The packet filter only times the signal: it drops the request until the node is stopped, and TCP then
        retransmits it. Loopback traffic is not encrypted. Returns the client and the node.
        """
        delay_requests(method_name)
        client = start_client()

        def find_target():
            listing = subprocess.check_output(["nft", "list", "set", "ip", "timing", "targets"], text=True)
            return next((node for node in self.list_nodes("store") if self.hosts[node] in listing), None)

        node = require_condition(wait_until(find_target, 60, 0.01), f"the client sent no {method_name}")
        self.processes[node].send_signal(signal.SIGSTOP)
        release_requests()
        return client, node


def run_with_faults(scenario):
    """Run `scenario(root, is_control)`, which returns (is_correct, expected, actual), and exit.

    If SCENARIO_LOG_DIRECTORY is set, the nodes' logs are copied there.
    """

    def get_outcome():
        with create_root() as root:
            try:
                is_correct, expected, actual = scenario(root, IS_CONTROL)
            finally:
                for cluster in _clusters:
                    cluster.stop_cluster()
                    if archive := os.environ.get("SCENARIO_LOG_DIRECTORY"):
                        target = Path(archive, cluster.directory.name)
                        shutil.copytree(cluster.directory / "logs", target, dirs_exist_ok=True)
        return expected, actual, is_correct

    enter_network_namespace()
    exit_with_outcome(get_outcome)
