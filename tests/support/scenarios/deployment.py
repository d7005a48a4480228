"""A cluster that an operator controls with the `recell` command, and its users' Unix accounts."""

import contextlib
import os
import random
import signal
import socket
import subprocess
import time
from pathlib import Path

from tests.support.scenarios.processes import TIMEOUT_STATUS, ProcessRunner, get_last_line
from tests.support.scenarios.script import SetupError, wait_until
from tests.support.scenarios.workspace import write_notebook

TASK_COUNT = 60
# The task is nondeterministic, so a second execution changes the digest.
SAMPLE_CELLS = [
    "import hashlib, os, recell\n@recell.task\ndef draw_sample(tag, index):\n    return os.urandom(20_000)",
    f"samples = draw_sample.map([TAG] * {TASK_COUNT}, range({TASK_COUNT}))",
    "digest = hashlib.sha256(b''.join(samples.result())).hexdigest()[:12]\nprint(digest)",
]
READ_CHECKPOINT = """
import hashlib, sys, recell
samples = recell.load_checkpoint(sys.argv[1])["samples"]
print(hashlib.sha256(b"".join(samples.result())).hexdigest()[:12])
"""
MAP_SAMPLES = f"""
import hashlib, os, recell
@recell.task
def draw_script_sample(index):
    return os.urandom(20_000)
samples = draw_script_sample.map(range({TASK_COUNT})).result()
print(*(hashlib.sha256(sample).hexdigest()[:12] for sample in samples))
"""


def find_base_port(hosts):
    """Return the first of four consecutive ports that are free on all `hosts`."""
    for _ in range(100):
        base_port = random.randrange(10_000, 32_000)
        with contextlib.suppress(OSError):
            for host in hosts:
                for port in range(base_port, base_port + 4):
                    socket.create_server((host, port)).close()
            return base_port
    raise SetupError("no free base_port in 100 attempts")


class Deployment(ProcessRunner):
    """`directory` is the cluster's. `processes` has further processes to kill at the end."""

    timeout, timeout_status = 150, TIMEOUT_STATUS

    def __init__(self, root):
        super().__init__(root)
        self.directory, self.processes = root / "cluster", []
        self.working_directory = self.notebook_directory = root / "cluster-notebooks"
        self.notebook_directory.mkdir()
        self.environment["RECELL_CLUSTER"] = str(self.directory / "cluster.toml")
        self.cleanup.callback(self.kill_nodes)

    def start_cluster(self, *options):
        return self.require_command("cluster", "up", "--dir", self.directory, *options)

    def write_host_options(self, lines):
        """Return `cluster up` options for loopback hosts, with a remote shell that runs locally."""
        (self.root / "hosts.txt").write_text("".join(f"{line}\n" for line in lines))
        (self.root / "shell.sh").write_text('exec sh -c "$2"\n')
        return [
            "--hosts",
            self.root / "hosts.txt",
            "--remote-shell",
            f"sh {self.root / 'shell.sh'}",
            "--base-port",
            find_base_port([line.split()[0] for line in lines]),
        ]

    def get_node_pid(self, node_id):
        with contextlib.suppress(OSError, ValueError, IndexError):
            pid = int((self.directory / "run" / f"{node_id}.pid").read_text().split()[0])
            if str(self.root) in Path(f"/proc/{pid}/cmdline").read_text():
                return pid
        return None

    def signal_node(self, node_id, signal_number):
        if pid := self.get_node_pid(node_id):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal_number)

    def stop_node(self, node_id, signal_number=signal.SIGTERM):
        self.signal_node(node_id, signal_number)
        if not wait_until(lambda: self.get_node_pid(node_id) is None, 60, 0.05):
            raise SetupError(f"{node_id} did not exit within 60 s")
        time.sleep(0.2)

    def is_replicated(self):
        stores = [node for node in self.read_json("cluster", "status")["nodes"] if "store" in node["roles"]]
        return all(
            node["state"] == "up"
            and node["metrics"]["store_primary_partitions"]
            and not node["metrics"]["store_recovering_partitions"]
            and not node["metrics"]["store_unavailable_partitions"]
            for node in stores
        )

    def wait_for_replication(self, timeout=90):
        if not wait_until(self.is_replicated, timeout, 0.5):
            raise SetupError(f"no full replication within timeout={timeout} s")

    def commit_notebook(self, name):
        """Run the sample notebook for the first time, and return its digest."""
        sources = [source.replace("TAG", repr(name)) for source in SAMPLE_CELLS]
        result = self.run_with_report(
            write_notebook(self.notebook_directory / f"{name}.ipynb", sources), "--name", name
        )
        executed_count = sum(cell["tasks"]["executed"] for cell in result.cells)
        if result.returncode or executed_count != TASK_COUNT:
            raise SetupError(
                f"the first run of {name} gave {result.get_summary()}, executed_count={executed_count}"
            )
        return get_last_line(result)

    def read_checkpoint(self, name):
        """Return the digest of the task results in the checkpoint of `name`, or the error message."""
        return get_last_line(self.run_python("-c", READ_CHECKPOINT, name))

    def map_samples(self):
        """Run a script with TASK_COUNT nondeterministic tasks, and return the digest of each result."""
        return self.get_python_output("-c", MAP_SAMPLES).split()

    def kill_nodes(self):
        for path in (self.directory / "run").glob("*.pid"):
            self.signal_node(path.stem, signal.SIGKILL)
        for process in self.processes:
            process.kill()
            process.wait()
        # Their children exit when they notice, and write below `root` until then.
        time.sleep(1)


class Account:
    """A numeric Unix account with a home directory and a credential. Needs root and `setpriv`."""

    def __init__(self, cluster, name, user_id, group_ids=()):
        self.cluster, self.home = cluster, cluster.root / name
        self.prefix = ["setpriv", f"--reuid={user_id}", f"--regid={user_id}"]
        self.prefix.append("--groups=" + ",".join(map(str, [user_id, *group_ids])))
        self.environment = cluster.environment | {
            "HOME": str(self.home),
            "USER": name,
            "LOGNAME": name,
            "RECELL_HOME": str(self.home / ".recell"),
            "IPYTHONDIR": str(self.home / ".ipython"),
            "RECELL_CLUSTER": str(self.home / "cluster.toml"),
        }
        cluster.root.chmod(0o755)
        (cluster.root / "tmp").chmod(0o1777)
        (self.home / "notebooks").mkdir(parents=True)
        cluster.require_command("credential", "issue", name, "-o", self.home / "cluster.toml")
        for path in [self.home, *self.home.iterdir()]:
            os.chown(path, user_id, user_id)

    def start_worker(self):
        self.cluster.processes.append(
            subprocess.Popen(
                [*self.prefix, "recell", "node", "--slots=1"],
                env=self.environment,
                cwd=self.home,
                stderr=subprocess.DEVNULL,
            )
        )

    def run_cells(self, name, sources):
        write_notebook(self.home / "notebooks" / f"{name}.ipynb", sources)
        result = subprocess.run(
            [*self.prefix, "recell", "run", f"{name}.ipynb"],
            env=self.environment,
            cwd=self.home / "notebooks",
            capture_output=True,
            text=True,
            timeout=120,
        )
        status_lines = [line for line in result.stderr.splitlines() if line.startswith("[")]
        if not status_lines:
            raise SetupError(f"no cell ran for {self.home.name}: {result.stderr}")
        print(*(f"{self.home.name}: {line[:220]}" for line in status_lines), sep="\n", flush=True)
        return result
