"""The slots that limit concurrent pytest sessions in CI."""

import os
import subprocess
import sys

import pytest

from tests.support.cluster import wait_until

# `mkdir` fails while another session's test runs.
EXCLUSIVE_TESTS = """
import os, time, pytest, tests.support.scheduling
tests.support.scheduling.TIME_SLICE_SECONDS = 0

@pytest.mark.parametrize("index", range(5))
def test_runs_alone(index):
    os.mkdir("running")
    time.sleep(0.2)
    os.rmdir("running")
"""
BLOCKING_TEST = """
import pathlib, time

def test_blocks():
    pathlib.Path("started").touch()
    time.sleep(600)
"""


@pytest.fixture
def start_session(tmp_path, pytestconfig):
    """A factory of pytest processes that share one slot."""
    for name in ("queue", "1.slot", "pytest.ini"):
        (tmp_path / name).touch()
    environment = os.environ | {
        "PYTHONPATH": str(pytestconfig.rootpath),
        "PYTEST_ADDOPTS": "",
        "PYTEST_DISABLE_PLUGIN_AUTOLOAD": "1",
    }
    processes = []

    def start_process(source):
        (path := tmp_path / f"test_{len(processes)}.py").write_text(source)
        options = ["-p", "tests.support.scheduling", f"--slot-directory={tmp_path}"]
        command = [sys.executable, "-m", "pytest", *options, path]
        processes.append(subprocess.Popen(command, cwd=tmp_path, env=environment))
        return processes[-1]

    yield start_process
    for process in processes:
        process.kill()
        process.wait()


def test_sessions_that_share_a_slot_never_run_tests_concurrently(start_session):
    sessions = [start_session(EXCLUSIVE_TESTS) for _ in range(3)]
    assert [session.wait(120) for session in sessions] == [0, 0, 0]


def test_slot_of_a_killed_session_becomes_free(start_session, tmp_path):
    holder = start_session(BLOCKING_TEST)
    wait_until((tmp_path / "started").exists, background=holder)
    waiter = start_session("def test_passes(): pass")
    with pytest.raises(subprocess.TimeoutExpired):
        waiter.wait(3)
    holder.kill()
    assert waiter.wait(120) == 0
