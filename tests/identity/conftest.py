"""A directory for the libraries that a test installs, and a cluster whose workers have them."""

import pytest


@pytest.fixture
def site_directory(tmp_path, monkeypatch):
    directory = tmp_path / "site-packages"
    directory.mkdir()
    monkeypatch.setenv("PYTHONPATH", str(directory))
    monkeypatch.setenv("PYTHONDONTWRITEBYTECODE", "1")
    return directory


@pytest.fixture
def private_cluster(site_directory, create_cluster, monkeypatch):
    cluster = create_cluster(stores=1, workers=1)
    monkeypatch.setenv("RECELL_CLUSTER", str(cluster.cluster_file))
    return cluster
