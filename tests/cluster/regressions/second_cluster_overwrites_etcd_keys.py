"""A second cluster's etcd members overwrite the TLS files of a running cluster, which then refuses all commits.

Symptom: `recell cluster up` with a mistyped `--dir` fails, as it should. It has nevertheless replaced cert.pem, key.pem
  and trusted-ca.pem in the data directories of the running cluster's etcd members. etcd reads its certificate at each
  handshake, so every new connection to the coordinator fails: `cluster backup` and `cluster restart` fail,
  `cluster status` shows all members down, and a store node that restarts cannot return. `cluster up` does not repair it;
  `cluster down` and then `up` do, and no data is lost.
Trigger: a host list with `data=`, as in docs/cluster.md, and one `cluster up` of that list under another `--dir`.
Cause: an etcd member wrote the three files without a check of its directory's owner.
--control gives the second cluster its own `data=`.
"""

# requires: etcd

import time

from tests.support.scenarios.deployment import Deployment
from tests.support.scenarios.script import IS_CONTROL, require_condition
from tests.support.scenarios.workspace import run_in

HOSTS = [f"127.0.71.{index}" for index in (1, 2, 3)]


def list_host_lines(data_root):
    return [f"{host} store=1 data={data_root}/{host}" for host in HOSTS]


def check_running_cluster(cluster):
    lines = list_host_lines(cluster.root / "disks")
    options = cluster.write_host_options([*lines[:2], f"{lines[2]} worker=1"])
    cluster.start_cluster(*options)
    digest = cluster.commit_notebook("analysis")
    certificate_paths = sorted((cluster.root / "disks").glob("*/etcd-*/cert.pem"))
    certificates = [path.read_text() for path in certificate_paths]

    mistyped_directory = cluster.root / "clustr"
    if IS_CONTROL:
        (cluster.root / "hosts.txt").write_text("\n".join(list_host_lines(cluster.root / "other-disks")))
    try:
        result = cluster.run_command("cluster", "up", "--dir", mistyped_directory, *options, "--timeout", 5)
    finally:
        cluster.run_command("cluster", "down", "--dir", mistyped_directory)
    require_condition(result.returncode, "the second cluster started on the ports of the first")
    time.sleep(2)

    nodes = cluster.read_json("cluster", "status")["nodes"]
    actual = {
        "certificates are unchanged": certificates == [path.read_text() for path in certificate_paths],
        "etcd states": [node["state"] for node in nodes if "etcd" in node["roles"]],
        "status of backup": cluster.run_command("cluster", "backup", cluster.root / "backup.json").returncode,
    }
    cluster.stop_node("store-0")
    cluster.stop_node("store-1")
    actual["status of up"] = cluster.run_command(
        "cluster", "up", "--dir", cluster.directory, "--timeout", 90
    ).returncode
    actual["checkpoint"] = cluster.run_python(
        "-c", "import recell; print(recell.load_checkpoint('analysis')['digest'])"
    ).get_summary()
    expected = dict(zip(actual, [True, ["up"] * 3, 0, 0, digest], strict=True))
    return expected, actual


run_in(Deployment, check_running_cluster)
