"""A workspace with an S3 endpoint and a private SLURM."""

import json
import os
import socket

from tests.support.scenarios.object_server import ObjectServer
from tests.support.scenarios.processes import get_last_line
from tests.support.scenarios.script import SetupError, require_within, wait_until
from tests.support.scenarios.workspace import LoadWorkspace


class ServiceWorkspace(LoadWorkspace):
    embedded_worker_count = 1

    def __init__(self, root):
        super().__init__(root, "notebooks")
        self.server = ObjectServer({})
        for name in list(self.environment):
            if name.startswith(("AWS_", "FSSPEC_")) or name.lower().endswith("_proxy"):
                del self.environment[name]
        self.environment |= {
            "AWS_ENDPOINT_URL": self.server.url,
            "AWS_ACCESS_KEY_ID": "example",
            "AWS_SECRET_ACCESS_KEY": "example",
            "AWS_DEFAULT_REGION": "us-east-1",
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_CONFIG_FILE": str(root / "aws-config"),
            "AWS_SHARED_CREDENTIALS_FILE": str(root / "aws-credentials"),
        }

    def start_slurm(self, *settings):
        """Start a SLURM with one node, "node1". Needs root and `enter_network_namespace`."""
        # SLURM resolves with AI_ADDRCONFIG, which needs an address other than 127.0.0.1.
        self.require_process("ip", "address", "add", "127.0.0.2/8", "dev", "lo")
        directory = self.root / "slurm"
        directory.mkdir()
        lines = [
            "ClusterName=test",
            f"SlurmctldHost={socket.gethostname().partition('.')[0]}(127.0.0.1)",
            f"AuthInfo=socket={directory}/munge.socket",
            f"StateSaveLocation={directory}/state",
            f"SlurmdSpoolDir={directory}/spool",
            f"SlurmctldPidFile={directory}/slurmctld.pid",
            f"SlurmdPidFile={directory}/slurmd.pid",
            "ProctrackType=proctrack/pgid",
            "SelectType=select/cons_tres",
            "SelectTypeParameters=CR_CPU_Memory",
            "SlurmdParameters=config_overrides",
            "KillWait=2",
            f"NodeName=node1 NodeHostname={socket.gethostname()} NodeAddr=127.0.0.1 CPUs=2 RealMemory=8192",
            "PartitionName=main Nodes=node1 Default=YES",
            *settings,
        ]
        (directory / "slurm.conf").write_text("\n".join(lines) + "\n")
        (directory / "munge.key-file").write_bytes(os.urandom(128))
        self.environment["SLURM_CONF"] = str(directory / "slurm.conf")
        options = [
            f"--{name}={directory}/munge.{name}" for name in ("socket", "key-file", "pid-file", "seed-file")
        ]
        self.start_logged_process("munged", "munged", "--foreground", "--force", *options)
        require_within((directory / "munge.socket").exists, 60)
        self.slurm_controller = self.start_logged_process("slurmctld", "slurmctld", "-D")
        self.start_logged_process("slurmd", "slurmd", "-D", "-N", "node1")
        if not wait_until(lambda: "idle" in self.run_process("sinfo").stdout, 60):
            raise SetupError(f"SLURM did not start: {self.read_log('slurmctld')}{self.read_log('slurmd')}")
        self.cleanup.callback(self.cancel_jobs)

    def cancel_jobs(self):
        self.run_process("scancel", "--partition=main")
        wait_until(lambda: not self.run_process("squeue", "--noheader").stdout, 30, 0.5)

    def list_jobs(self):
        return self.require_process("squeue", "--noheader", "--format=%i %t %r").stdout.splitlines()

    def write_notebook(self, name, sources):
        """Write cells without ids."""
        cells = [{"cell_type": "code", "source": source, "metadata": {}, "outputs": []} for source in sources]
        notebook = {"cells": cells, "metadata": {}, "nbformat": 4, "nbformat_minor": 4}
        (self.directory / f"{name}.ipynb").write_text(json.dumps(notebook))

    def run_cells(self, sources, *options, may_fail=False):
        """Run `sources` with `recell run`, and return the last line of output, or of the error."""
        self.write_notebook("analysis", sources)
        return get_last_line(
            (self.run_command if may_fail else self.require_command)("run", "analysis.ipynb", *options)
        )
