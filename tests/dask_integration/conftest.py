import dask
import pytest

import recell
from recell.client.session import close_session, start_session
from tests.support.notebooks import Project


@pytest.fixture
def project(cluster, tmp_path):
    return Project(tmp_path)


@pytest.fixture
def session(cluster, tmp_path, monkeypatch):
    """A session in the test process, with recell as Dask's scheduler."""
    monkeypatch.chdir(tmp_path)
    with dask.config.set(scheduler=recell.dask_get):
        yield start_session(str(tmp_path))
    close_session()
