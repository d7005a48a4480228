"""A private single-node SLURM on loopback."""

import contextlib
import os
import shutil
import socket
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

from tests.support.cluster import reserve_port, wait_until


def is_slurm_available() -> bool:
    return os.geteuid() == 0 and all(map(shutil.which, ("munged", "slurmctld", "slurmd", "sbatch")))


@contextlib.contextmanager
def run_slurm() -> Iterator[Path]:
    """Yield the value for SLURM_CONF. The node declares 2 CPUs, 8 GiB and 2 mock GPUs."""
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(ignore_cleanup_errors=True)))
        config_path = _write_config(directory)
        environment = {**os.environ, "SLURM_CONF": str(config_path)}

        def start_daemon(*command: str) -> None:
            process = stack.enter_context(subprocess.Popen(command, env=environment))
            stack.callback(process.terminate)

        def run_client(*command: str) -> str:
            return subprocess.run(command, env=environment, capture_output=True, text=True).stdout.strip()

        (directory / "munge.key-file").write_bytes(os.urandom(128))
        file_options = ("socket", "key-file", "pid-file", "seed-file")
        start_daemon(
            "munged",
            "--foreground",
            "--force",
            *(f"--{name}={directory}/munge.{name}" for name in file_options),
        )
        wait_until((directory / "munge.socket").exists)
        start_daemon("slurmctld", "-D")
        start_daemon("slurmd", "-D")
        wait_until(lambda: run_client("sinfo", "--noheader", "--format=%t") == "idle")
        try:
            yield config_path
        finally:
            run_client("scancel", f"--user={os.getuid()}")
            wait_until(lambda: not run_client("squeue", "--noheader"))


def _write_config(directory: Path) -> Path:
    host, port = socket.gethostname().partition(".")[0], reserve_port()
    for index in range(2):
        (directory / f"gpu{index}").symlink_to("/dev/null")
    (directory / "gres.conf").write_text(f"Name=gpu File={directory}/gpu[0-1]\n")
    path = directory / "slurm.conf"
    path.write_text(f"""
ClusterName=test
SlurmctldHost={host}(127.0.0.1)
SlurmctldPort={port}
SlurmdPort={port + 1}
AuthInfo=socket={directory}/munge.socket
StateSaveLocation={directory}/state
SlurmdSpoolDir={directory}/spool
SlurmctldPidFile={directory}/slurmctld.pid
SlurmdPidFile={directory}/slurmd.pid
ProctrackType=proctrack/pgid
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU_Memory
SlurmdParameters=config_overrides
SchedulerParameters=batch_sched_delay=0
KillWait=5
GresTypes=gpu
NodeName={host} NodeAddr=127.0.0.1 CPUs=2 RealMemory=8192 Gres=gpu:2
PartitionName=main Nodes={host} Default=YES
PartitionName=bigmem Nodes={host}
""")
    return path
