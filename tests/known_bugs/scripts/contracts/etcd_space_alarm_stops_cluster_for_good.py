"""Once run histories fill etcd's space quota, the cluster never works again, and `doctor` reports no error.

Trigger: ordinary runs fill the quota. Each keeps about 2 KB in etcd until someone prunes it, so etcd's default of
2 GiB holds about a million. The script scales the quota to 256 KiB with etcd's ETCD_QUOTA_BACKEND_BYTES. `prune`
then fails, because it writes an audit event. Even after a restart with the default quota no store node starts.
Cause: etcd raises a persistent NOSPACE alarm that refuses every put until it is disarmed. server/etcd_member.py
never reads or disarms alarms or defragments, `is_member_healthy` tests only a read, and the documents name no remedy.
Control: the default quota.
Extra programs: etcd.
"""

from harness import IS_CONTROL, get_last_line, run_scenario


def run_after_full_quota(workspace):
    directory, environment = workspace.root / "cluster", workspace.environment

    def run_command(*arguments, timeout=30):
        result = workspace.run_process("recell", *arguments, timeout=timeout, is_required=False)
        if arguments[0] != "run" or result.returncode:
            print(*arguments[:2], "->", result.returncode, get_last_line(result.stderr), flush=True)
        return result.returncode

    if not IS_CONTROL:
        environment["ETCD_QUOTA_BACKEND_BYTES"] = str(256 << 10)
    environment["RECELL_CLUSTER"] = str(directory / "cluster.toml")
    workspace.cleanup_commands = [["recell", "cluster", "down", "--dir", directory]]
    workspace.run_process("recell", "cluster", "up", "--dir", directory, "--etcd", "--workers", 1)
    workspace.write_notebook("analysis", [f"value_{index} = threshold + {index}" for index in range(15)])
    for threshold in range(100):
        if run_command("run", "analysis.ipynb", "--name", "analysis", "-p", "threshold", threshold):
            print(f"run {threshold + 1} failed")
            break
    run_command("doctor")
    run_command("prune", "analysis", "--keep", 1)
    environment.pop("ETCD_QUOTA_BACKEND_BYTES", None)
    run_command("cluster", "down", "--dir", directory, timeout=60)
    up_status = run_command("cluster", "up", "--dir", directory, "--timeout", 40, timeout=60)
    run_status = run_command("run", "analysis.ipynb", "--name", "analysis", "-p", "threshold", 1000)
    template = "with the default quota, `cluster up` exits with {} and `run` with {}"
    return template.format(0, 0), template.format(up_status, run_status)


run_scenario(run_after_full_quota)
