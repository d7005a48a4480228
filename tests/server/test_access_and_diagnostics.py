"""Credentials, `recell doctor` and metrics, through the command line."""

import json

from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families

from recell.cluster.config import save_config
from recell.cluster.credentials import create_authority
from recell.notebook.document import Document
from tests.support.cluster import run_recell, wait_until


def run_doctor(cluster_file, **environment):
    result = run_recell("doctor", "--json", "--cluster", cluster_file, check=False, env=environment)
    findings = json.loads(result.stdout)["findings"]
    return result.returncode, "\n".join("{check} {level}: {message}".format(**item) for item in findings)


def test_revoked_credential_is_refused_also_after_a_restart(create_cluster):
    cluster = create_cluster(stores=2, workers=1)
    alice, bob = cluster.issue_credential("alice"), cluster.issue_credential("bob")
    run_recell("list", "--cluster", alice)
    cluster.run_recell("credential", "revoke", "alice")
    for _ in range(2):
        result = run_recell("list", "--cluster", alice, check=False)
        assert result.returncode == 1 and "alice has been revoked" in result.stderr
        run_recell("list", "--cluster", bob)
        cluster.kill_nodes()
        cluster.start()
    credentials = json.loads(cluster.run_recell("credential", "list", "--json").stdout)["credentials"]
    assert [item["user"] for item in credentials if item["revoked"]] == ["alice"]
    cluster.run_recell("credential", "revoke", "worker-0")
    wait_until(lambda: cluster.get_pid("worker-0") is None)


def test_credential_of_another_cluster_is_refused(cluster, tmp_path):
    path = tmp_path / "foreign.toml"
    save_config(
        replace(cluster.config, credential=create_authority("other").issue_credential("eve", "admin")), path
    )
    result = run_recell("list", "--cluster", path, check=False)
    assert result.returncode == 1 and "different clusters" in result.stderr
    exit_status, report = run_doctor(path)
    assert exit_status == 1 and "credential error" in report


def test_doctor_reports_each_kind_of_warning(cluster, tmp_path):
    exit_status, report = run_doctor(cluster.cluster_file)
    assert exit_status == 0
    for expected in ("cluster ok", "credential ok", "environment ok", "share one device", "seccomp"):
        assert expected in report

    cluster_file = cluster.issue_credential("visitor", "--days", 3)
    cluster_file.chmod(0o644)
    metadata = tmp_path / "site-packages" / "ocean-1.0.dist-info" / "METADATA"
    metadata.parent.mkdir(parents=True)
    metadata.write_text("Name: ocean\nVersion: 1.0\n")
    _, report = run_doctor(cluster_file, PYTHONPATH=tmp_path / "site-packages")
    for expected in ("chmod 600", "credential warning: visitor", "ocean 1.0 -> not installed"):
        assert expected in report


def test_doctor_reports_the_platform(cluster, tmp_path):
    site_directory = tmp_path / "lib/python3/site-packages"
    (site_directory / "scipy-1.9.0.dist-info").mkdir(parents=True)
    (tmp_path / "conda-meta").mkdir()
    (tmp_path / "conda-meta/libblas-3.9.0-mkl.json").write_text("{}")
    _, report = run_doctor(cluster.cluster_file, PYTHONPATH=site_directory, RECELL_TRACER="ptrace")
    for expected in (
        "libblas=3.9.0=mkl",
        "libraries warning: scipy 1.9.0 is not supported",
        "accounts ok: workers run under your account",
        "timestamps",
        "seccomp ok: file access is observed by ptrace",
    ):
        assert expected in report


def test_doctor_reports_a_stopped_cluster(tmp_path):
    run_recell("cluster", "init", "--dir", tmp_path)
    exit_status, report = run_doctor(tmp_path / "cluster.toml")
    assert exit_status == 1 and "no store node is up" in report


def test_metrics_parse_as_prometheus_text(cluster):
    text = cluster.run_recell("cluster", "metrics").stdout
    families = {family.name: family for family in text_string_to_metric_families(text)}
    assert [sample.value for sample in families["recell_node_up"].samples] == [1] * 5
    assert families["recell_store_lookups"].type == "counter"


def test_cluster_file_may_be_relative_to_the_home_directory(cluster):
    home = {"HOME": cluster.cluster_file.parent}
    run_recell("list", "--cluster=~/cluster.toml", env=home)
    run_recell("list", env={**home, "RECELL_CLUSTER": "~/cluster.toml"})


def test_cluster_option_before_run_keeps_the_hash_seed(cluster, tmp_path):
    path = tmp_path / "hash_seed.ipynb"
    path.write_bytes(Document.from_sources(["import sys\nassert not sys.flags.hash_randomization"]).encode())
    run_recell("--cluster", cluster.cluster_file, "run", path, env={"PYTHONHASHSEED": None})
