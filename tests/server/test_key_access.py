"""A worker that can read the cluster's keys runs only the tasks of clients that can read them too."""

import datetime
import shutil

import pytest
from msgspec.structs import replace

from recell.cluster.config import load_config, save_config
from recell.cluster.credentials import create_authority
from recell.cluster.key_access import KeyProof, can_read_keys, create_key_proof, is_valid_proof
from recell.cluster.signatures import sign_message
from tests.support.cluster import run_recell
from tests.support.notebooks import Project

SOURCE = """
import os, recell
is_private = recell.task(lambda index: "RECELL_PRIVATE_WORKER" in os.environ, cache=False)
call_nested = recell.task(lambda: is_private.submit(0).result(), cache=False)
print(*{*is_private.map(range(40)).result(), call_nested.submit().result()})
"""
NOTICE = "account that can read the cluster's keys"


def hide_cluster_directory(cluster_file, path):
    """Write to `path` the cluster file of a client that finds no cluster directory, as on another machine."""
    config = load_config(cluster_file)
    nodes = tuple(replace(node, data_dir=f"{path.parent}/absent/data/{node.id}") for node in config.nodes)
    save_config(replace(config, nodes=nodes), path)
    return path


@pytest.mark.parametrize(
    ("role", "has_keys", "is_private"),
    [("user", True, False), ("user", False, True), ("admin", False, False)],
)
def test_task_runs_beside_the_keys_only_for_a_client_that_has_them(
    cluster, tmp_path, role, has_keys, is_private
):
    cluster_file = cluster.issue_credential(f"{role}-{has_keys}", "--role", role)
    project = Project(tmp_path)
    project.environment["RECELL_CLUSTER"] = str(
        cluster_file if has_keys else hide_cluster_directory(cluster_file, tmp_path / "remote.toml")
    )
    process = project.run_python("-c", SOURCE)
    assert (process.stdout, NOTICE in process.stderr) == (f"{is_private}\n", is_private), process.stderr


@pytest.mark.parametrize(
    ("other_name", "expected"),
    [
        ("authority.json", True),
        ("cluster.toml", True),
        ("nodes/store-1.toml", True),
        ("nodes/worker-1.toml", False),
    ],
)
def test_worker_detects_each_file_with_a_key(cluster, tmp_path, other_name, expected):
    (tmp_path / "nodes").mkdir()
    for name in ("nodes/worker-0.toml", other_name):
        shutil.copy(cluster.path / name, tmp_path / name)
    assert can_read_keys(load_config(tmp_path / "nodes/worker-0.toml")) == expected


def test_proof_needs_a_privileged_key_of_the_cluster_and_names_its_user(cluster):
    config = load_config(cluster.issue_credential("prover"))
    authorities, proof = (config.credential.authority,), create_key_proof(config)
    assert [is_valid_proof(proof, user, authorities) for user in ("prover", "other")] == [True, False]
    for credential in (config.credential, create_authority("other").issue_credential("admin", "admin")):
        signature = sign_message(credential, b"recell key access of prover")
        assert not is_valid_proof(KeyProof(credential.certificate, signature), "prover", authorities)
        assert not is_valid_proof(KeyProof(proof.certificate, signature), "prover", authorities)


def test_revoked_admin_file_does_not_admit_tasks(create_cluster, tmp_path):
    cluster = create_cluster(stores=1, workers=1)
    directory = tmp_path / "former"
    directory.mkdir()
    shutil.copy(cluster.issue_credential("former", "--role", "admin"), directory / "cluster.toml")
    user_path = hide_cluster_directory(cluster.issue_credential("alice"), tmp_path / "remote.toml")
    save_config(replace(load_config(user_path), directory=str(directory)), user_path)
    project = Project(tmp_path)
    project.environment["RECELL_CLUSTER"] = str(user_path)
    assert project.run_python("-c", SOURCE).stdout == "False\n"
    cluster.run_recell("credential", "revoke", "former")
    assert project.run_python("-c", SOURCE).stdout == "True\n"


@pytest.mark.parametrize("lifetime_minutes", [-1, 60])
def test_proof_needs_an_unexpired_certificate(lifetime_minutes):
    lifetime = datetime.timedelta(minutes=lifetime_minutes)
    credential = create_authority("cluster").issue_credential("former", "admin", lifetime=lifetime)
    proof = KeyProof(credential.certificate, sign_message(credential, b"recell key access of alice"))
    assert is_valid_proof(proof, "alice", (credential.authority,)) == (lifetime_minutes > 0)


def test_keys_are_found_with_custom_data_directories(tmp_path):
    directory, hosts_path = tmp_path / "cluster", tmp_path / "hosts.txt"
    hosts_path.write_text(
        "".join(f"127.0.0.{index} store worker=1 data={tmp_path}/ssd/recell\n" for index in (1, 2, 3))
    )
    run_recell("cluster", "init", "--dir", directory, "--hosts", hosts_path)
    for role in ("worker", "user"):
        run_recell(
            "credential", "issue", role, "--role", role, "--dir", directory, "-o", tmp_path / f"{role}.toml"
        )
    node_config = load_config(directory / "nodes/worker-0.toml")
    save_config(node_config, tmp_path / "nested.toml")  # As a worker does for its tasks.
    assert can_read_keys(node_config) and can_read_keys(load_config(tmp_path / "worker.toml"))
    assert all(create_key_proof(load_config(tmp_path / name)) for name in ("user.toml", "nested.toml"))
