"""`cluster restore` silently reinstates a credential that was revoked after the backup.

Trigger: backup, revoke, clean shutdown, loss of the coordinator, and the documented restore. The store nodes' own
  coordinator-backup.json files, written at the shutdown, do have the revocation.
Cause: server/coordinator_backup.py `restore_records` uses only the given file, and neither issued.json
  (cluster/deployment/ledger.py) nor a store node's newer backup is consulted.
--control takes the backup after the revocation.
"""

from harness import IS_CONTROL, SetupError, run_scenario, wait_until


def get_results(site):
    directory, backup_path, credential_path = (site.root / name for name in ("cluster", "backup.json", "alice.toml"))
    site.environment["RECELL_CLUSTER"] = str(directory / "cluster.toml")

    def get_access() -> str:
        process = site.run_command("recell", "list", RECELL_CLUSTER=credential_path)
        print(f"recell list as alice: exit status {process.returncode} {process.stderr[-200:]}")
        return "refused" if process.returncode else "accepted"

    site.require_command("recell", "cluster", "up", "--dir", directory, "--stores", 3, "--workers", 1)
    site.require_command("recell", "credential", "issue", "alice", "--dir", directory, "-o", credential_path)
    if get_access() != "accepted":
        raise SetupError("the new credential was refused")
    commands = [("cluster", "backup", backup_path), ("credential", "revoke", "alice", "--dir", directory)]
    for command in commands[::-1] if IS_CONTROL else commands:
        site.require_command("recell", *command)
    wait_until(lambda: get_access() == "refused")
    site.require_command("recell", "cluster", "down")
    site.run_shell("mv $ROOT/cluster/data/coordinator.sqlite* $ROOT/archive")
    print(site.require_command("recell", "cluster", "restore", backup_path))
    site.require_command("recell", "cluster", "up", "--dir", directory)
    site.require_command("recell", "fsck")
    return "refused", get_access()


run_scenario(get_results)
