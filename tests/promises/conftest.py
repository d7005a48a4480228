"""A workload on a local cluster, whose processes may have a seeded defect."""

import dataclasses
import os
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path

import pytest

from tests.promises.checker import Checker
from tests.promises.defects import drop_unsynced_writes
from tests.promises.faults import FaultInjector
from tests.promises.history import History
from tests.promises.workload import MAIN_SITE, Workload
from tests.support.cluster import LocalCluster


@dataclasses.dataclass
class LocalRun:
    cluster: LocalCluster
    workload: Workload
    injector: FaultInjector

    def cut_power(self) -> None:
        """Kill every node, discard their unsynced writes and start them again."""
        self.workload.history.append("fault", fault="power loss")
        self.cluster.kill_nodes()
        drop_unsynced_writes(self.cluster.path / "data")
        self.injector.start_nodes()

    def verify_history(self) -> Checker:
        self.workload.verify_history(thread_count=3)
        return Checker([self.workload.history.path])


@pytest.fixture
def start_run(create_cluster, tmp_path, monkeypatch):
    def start_local_run(
        defect: str | None = None,
        workers: int = 1,
        uses_proxies: bool = False,
        counts_paths: bool = False,
        cluster_options: Sequence[str] = (),
        extends_grace_period: bool = False,
    ) -> LocalRun:
        patch_directory, history = tmp_path / "patches", History(tmp_path / "history" / "events.jsonl")
        history.path.parent.mkdir()
        patch_directory.mkdir()
        for name in ("defects.py", "file_defects.py", "code_paths.py", "slowness.py"):
            (patch_directory / name).symlink_to(Path(__file__).with_name(name))
        (patch_directory / "sitecustomize.py").write_text(
            f"import defects\ndefects.patch_process({defect!r})\n"
            + "import slowness\nslowness.patch_store_node()\n"
            + "defects.force_proxies()\n" * uses_proxies
            + "defects.extend_grace_period()\n" * extends_grace_period
            + f"import code_paths\ncode_paths.install_counters({str(history.path)!r})\n" * counts_paths
        )
        monkeypatch.setenv("PYTHONPATH", str(patch_directory), prepend=os.pathsep)
        # Python only prints an error of sitecustomize, such as the absence of a patch's target.
        assert subprocess.run([sys.executable, "-c", ""], capture_output=True, text=True).stderr == ""
        cluster = create_cluster(*cluster_options, workers=workers)
        workload = Workload({MAIN_SITE: cluster.path}, tmp_path / "work", history)
        return LocalRun(cluster, workload, FaultInjector(cluster, "127.0.0.1", history, seed=0))

    return start_local_run
