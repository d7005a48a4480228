"""A store node overwrites the coordinator backup in another cluster's data directory before it refuses it.

Trigger: the coordinator is lost, so the store nodes' coordinator-backup.json files are the only record of the names.
  The administrator's directory was on the same disk. The operator repeats the original `cluster up --hosts` before
  putting cluster.toml back from its backup, which creates a new cluster over the old `data=` directories. A mistyped
  `--dir` has the same effect.
Effect: each store node says that the directory belongs to another cluster, but has already replaced its backup with
  an empty one of the new cluster. `cluster restore` refuses all three files, so the names and histories are lost.
Cause: server/assembly.py, add_store_services, runs BackupService.verify_coordinator before claim_disk, and
  BackupService.__init__ treats the backup of another cluster as corrupt.
--control puts the cluster directory back first. Needs etcd on PATH, and 127.0.0.11 to 127.0.0.14.
"""

import shutil

from harness import IS_CONTROL, run_scenario


def check_backups(cluster):
    disks = [cluster.root / f"disk{index}" for index in range(3)]
    host_options = cluster.write_host_options(
        [
            *(f"127.0.0.1{index + 1} store data={disk}" for index, disk in enumerate(disks)),
            "127.0.0.14 etcd worker",
        ]
    )
    cluster.start_cluster(*host_options)
    cluster.commit_notebook("analysis")
    cluster.require_command("cluster", "down")
    shutil.rmtree(cluster.directory / "data")
    saved_directory = cluster.directory.rename(cluster.root / "saved-configuration")
    if not IS_CONTROL:
        cluster.run_command("cluster", "up", "--dir", cluster.directory, *host_options, "--timeout", 20)
        cluster.run_command("cluster", "down")
        shutil.rmtree(cluster.directory, ignore_errors=True)
    saved_directory.rename(cluster.directory)
    paths = [disk / f"store-{index}" / "coordinator-backup.json" for index, disk in enumerate(disks)]
    if all(cluster.run_command("cluster", "restore", path).returncode for path in paths):
        return "notebooks=['analysis']", "no store node has a usable backup"
    cluster.start_cluster()
    return "notebooks=['analysis']", f"notebooks={cluster.list_notebooks()}"


run_scenario(check_backups)
