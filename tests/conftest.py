"""Fixtures that start real clusters."""

import os
import signal
from collections.abc import Callable, Generator, Iterator
from pathlib import Path

import hypothesis
import pytest

from tests.support.cluster import LocalCluster
from tests.support.preloading import stop_servers

# Otherwise every process that imports numpy spins one idle OpenBLAS thread per core for 0.1 s.
os.environ.setdefault("OPENBLAS_THREAD_TIMEOUT", "20")
# A server with libraries serves one notebook. Set RECELL_PRELOAD=libraries to run any test with those too.
os.environ.setdefault("RECELL_PRELOAD", "engine")
# Users do not set this, and it would hide the bugs that need a __pycache__.
os.environ.pop("PYTHONDONTWRITEBYTECODE", None)
# A shell starts a background job with SIGINT ignored, which the tested processes would inherit.
signal.signal(signal.SIGINT, signal.default_int_handler)
# Property tests use the same examples in every run, and do not fail on a loaded machine.
hypothesis.settings.register_profile(
    "deterministic", deadline=None, derandomize=True, suppress_health_check=[hypothesis.HealthCheck.too_slow]
)
hypothesis.settings.load_profile("deterministic")


@pytest.hookimpl(wrapper=True)
def pytest_pyfunc_call() -> Generator[None, object, object]:
    """A preload server serves only commands with its own variables, so all tests get the same ones."""
    with pytest.MonkeyPatch.context() as monkeypatch:
        for name in ("PYTEST_CURRENT_TEST", "PYTEST_XDIST_WORKER", "PYTEST_XDIST_TESTRUNUID"):
            monkeypatch.delenv(name, raising=False)
        return (yield)


def pytest_configure(config: pytest.Config) -> None:
    """In one session, the tests would displace each other's servers with libraries before their use."""
    if hasattr(config, "workerinput") and os.environ["RECELL_PRELOAD"] == "libraries":
        os.setsid()


def pytest_unconfigure(config: pytest.Config) -> None:
    """With `--slot-directory`, concurrent pytest commands still use the servers. Those exit when idle."""
    if not hasattr(config, "workerinput") and not config.getoption("slot_directory"):
        stop_servers()


@pytest.fixture(scope="session", autouse=True)
def recell_home(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    """Isolates the tests from the developer's own cluster and caches."""
    home = tmp_path_factory.mktemp("home")
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setenv("RECELL_HOME", str(home))
        monkeypatch.delenv("RECELL_CLUSTER", raising=False)
        yield home
    LocalCluster(home / "cluster").destroy()


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory, recell_home: Path) -> Iterator[LocalCluster]:
    """Three store nodes and two workers, shared by a test process, as `RECELL_CLUSTER`. Inject no faults."""
    shared_cluster = LocalCluster(tmp_path_factory.mktemp("cluster"))
    try:
        shared_cluster.start("--stores", 3, "--workers", 2)
        with pytest.MonkeyPatch.context() as monkeypatch:
            monkeypatch.setenv("RECELL_CLUSTER", str(shared_cluster.cluster_file))
            yield shared_cluster
    finally:
        shared_cluster.destroy()


@pytest.fixture(autouse=True)
def hide_unrequested_cluster(request: pytest.FixtureRequest) -> Iterator[None]:
    """Without this, whether a test reaches the shared cluster would depend on the tests before it."""
    with pytest.MonkeyPatch.context() as monkeypatch:
        if "cluster" not in request.fixturenames:
            monkeypatch.delenv("RECELL_CLUSTER", raising=False)
        yield


@pytest.fixture
def create_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Callable[..., LocalCluster]]:
    """A factory of private clusters, taking options of `cluster up`. It does not set `RECELL_CLUSTER`."""
    clusters: list[LocalCluster] = []

    def start_cluster(*options: object, stores: int = 3, workers: int = 2) -> LocalCluster:
        clusters.append(LocalCluster(tmp_path_factory.mktemp("cluster")))
        clusters[-1].start("--stores", stores, "--workers", workers, *options)
        return clusters[-1]

    yield start_cluster
    for private_cluster in clusters:
        private_cluster.destroy()
