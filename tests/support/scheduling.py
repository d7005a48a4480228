"""A pytest plugin that limits how many tests run at a time in several concurrent pytest sessions.

A process collects or runs tests only while it holds an flock on a `*.slot` file in `--slot-directory`.
The kernel releases the slot of a process that crashes. Waiting processes queue on the file `queue`.
"""

import fcntl
import time
from pathlib import Path

import pytest

# If a process queued again after each test, a session of short tests would get almost no time.
TIME_SLICE_SECONDS = 20
POLL_INTERVAL_SECONDS = 0.02


class SlotLimiter:
    def __init__(self, directory: Path) -> None:
        self._queue_path = directory / "queue"
        self._slot_paths = sorted(directory.glob("*.slot"))
        self._slot_file = None
        self._deadline = 0.0
        if not self._slot_paths:
            raise pytest.UsageError(f"--slot-directory={directory} contains no *.slot file")

    def acquire_slot(self) -> None:
        """Return once this process holds a slot. If its time slice has ended, it queues again."""
        if self._slot_file and time.monotonic() < self._deadline:
            return
        with self._queue_path.open("rb") as queue_file:
            self.release_slot()
            fcntl.flock(queue_file, fcntl.LOCK_EX)
            while not any(map(self._try_slot, self._slot_paths)):
                time.sleep(POLL_INTERVAL_SECONDS)
        self._deadline = time.monotonic() + TIME_SLICE_SECONDS

    def release_slot(self) -> None:
        if self._slot_file:
            # A forked child may still have the descriptor, so closing it is not enough.
            fcntl.flock(self._slot_file, fcntl.LOCK_UN)
            self._slot_file.close()
            self._slot_file = None

    def _try_slot(self, path: Path) -> bool:
        file = path.open("rb")
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            file.close()
            return False
        self._slot_file = file
        return True

    @pytest.hookimpl(wrapper=True, tryfirst=True)
    def pytest_collection(self):
        self.acquire_slot()
        try:
            return (yield)
        finally:
            # No test starts until every process of the session has collected.
            self.release_slot()

    # As the outermost wrapper, this waits before pytest-timeout starts its timer.
    @pytest.hookimpl(wrapper=True, tryfirst=True)
    def pytest_runtest_protocol(self):
        self.acquire_slot()
        return (yield)

    @pytest.hookimpl(tryfirst=True)
    def pytest_sessionfinish(self) -> None:
        self.release_slot()


def pytest_addoption(parser):
    parser.addoption(
        "--slot-directory", type=Path, help="run a test only while holding a lock on a *.slot file here"
    )


def pytest_configure(config):
    is_xdist_controller = config.getoption("numprocesses", None) and not hasattr(config, "workerinput")
    if (directory := config.getoption("slot_directory")) and not is_xdist_controller:
        config.pluginmanager.register(SlotLimiter(Path(directory)))
