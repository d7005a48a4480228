"""Fixtures of the bundle tests."""

import pytest

from tests.support.bundles import create_author, create_partner
from tests.support.cluster import run_cluster


@pytest.fixture(scope="session")
def partner_cluster(tmp_path_factory, recell_home):
    """A second shared cluster, of another size than the author's."""
    with run_cluster(
        tmp_path_factory.mktemp("partner-cluster"), "--stores", 2, "--workers", 1
    ) as shared_cluster:
        yield shared_cluster


@pytest.fixture
def author(tmp_path, cluster):
    return create_author(tmp_path, cluster)


@pytest.fixture
def partner(author, partner_cluster):
    return create_partner(author, partner_cluster)


@pytest.fixture
def bundle_path(tmp_path):
    return tmp_path / "bundle"
