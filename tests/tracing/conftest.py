import pytest

from tests.support.traced_process import TracedProcess


@pytest.fixture
def directory(tmp_path):
    (tmp_path / "project").mkdir()
    return tmp_path / "project"


@pytest.fixture
def process(directory):
    with TracedProcess(directory) as traced_process:
        yield traced_process


@pytest.fixture(params=["seccomp", "ptrace"])
def any_process(directory, request):
    """A traced process, once with each transport."""
    with TracedProcess(directory, RECELL_TRACER=request.param) as traced_process:
        yield traced_process
