"""The files through which commands on any machine follow and cancel a run that has no terminal."""

import contextlib
import json
import os
import shutil
import socket
import time
from pathlib import Path
from typing import Self

import msgspec
import psutil

from recell.formats.errors import InvalidInputError
from recell.notebook.controller.protocol import RunRequest
from recell.notebook.document import write_file_atomically

# The seconds after which a controller on another machine, which updates its log every second, counts as dead.
HEARTBEAT_TIMEOUT = 120


class Launch(msgspec.Struct):
    """A run as it was requested. Later edits of the notebook's file do not affect it."""

    request: RunRequest
    output_path: str | None
    report_path: str | None
    shows_outputs: bool


class ControllerProcess(msgspec.Struct, tag=True):
    host: str
    process_id: int
    start_time: float


class ControllerJob(msgspec.Struct, tag=True):
    scheduler_name: str
    job_name: str
    job_id: str


class RunDirectory:
    """The directory of the last detached run of one name. Only its owner can read it."""

    def __init__(self, path: Path) -> None:
        self.path, self.name = path, os.fsdecode(bytes.fromhex(path.stem))
        self.event_path = path / "events.jsonl"

    @classmethod
    def get_for_name(cls, parent: Path, name: str) -> Self:
        """The path is also part of a job script, where `%` and quotes have a meaning."""
        return cls(parent / f"{os.fsencode(name).hex()}.run")

    @classmethod
    def find_by_name(cls, parent: Path, name: str) -> Self:
        """`name` may have or lack its `<user>/`, or be the notebook's path."""
        directories = list(map(cls, sorted(parent.glob("*.run"))))
        stem = name.rpartition("/")[2].removesuffix(".ipynb")
        matches = [item for item in directories if item.name == name] or [
            item for item in directories if item.name.rpartition("/")[2] == stem
        ]
        if len(matches) != 1:
            names = ", ".join(item.name for item in matches or directories) or "none"
            problem = "Several detached runs match" if matches else "No detached run has the name"
            raise InvalidInputError(f"{problem} {name!r}. {parent} has: {names}")
        return matches[0]

    def create(self, launch: Launch) -> None:
        """Replace the files of an earlier run."""
        try:
            with contextlib.suppress(FileNotFoundError):
                shutil.rmtree(self.path)
            self.path.mkdir(mode=0o700, parents=True)
            self.event_path.touch()
            (self.path / "launch.json").write_text(json.dumps(msgspec.to_builtins(launch)))
        except OSError as error:
            raise InvalidInputError(f"Cannot create {self.path}: {error.strerror}") from error

    def read_launch(self) -> Launch:
        return msgspec.convert(json.loads((self.path / "launch.json").read_text()), Launch)

    def record_process(self, process_id: int) -> None:
        start_time = psutil.Process(process_id).create_time()
        self.record_controller(ControllerProcess(socket.gethostname(), process_id, start_time))

    def record_controller(self, controller: ControllerProcess | ControllerJob) -> None:
        write_file_atomically(str(self.path / "controller.json"), msgspec.json.encode(controller))

    def read_controller(self) -> ControllerProcess | ControllerJob | None:
        """Return None if the run was never started."""
        try:
            data = (self.path / "controller.json").read_bytes()
        except FileNotFoundError:
            return None
        return msgspec.json.Decoder(ControllerProcess | ControllerJob).decode(data)

    def record_exit_status(self, status: int) -> None:
        write_file_atomically(str(self.path / "status"), b"%d" % status)

    def read_exit_status(self) -> int | None:
        return int((self.path / "status").read_bytes()) if self._has_file("status") else None

    def request_cancellation(self) -> None:
        (self.path / "cancel").touch()

    def is_cancelled(self) -> bool:
        return self._has_file("cancel")

    def is_process_alive(self, controller: ControllerProcess) -> bool:
        if controller.host != socket.gethostname():
            with open(self.event_path, "rb") as file:  # Opening a file refreshes its status on NFS.
                return time.time() - os.fstat(file.fileno()).st_mtime < HEARTBEAT_TIMEOUT
        try:
            process = psutil.Process(controller.process_id)
            # The reported time moves with the wall clock, and a process id is not reused that soon.
            is_same = abs(process.create_time() - controller.start_time) < HEARTBEAT_TIMEOUT
            return bool(is_same and process.status() != psutil.STATUS_ZOMBIE)
        except psutil.NoSuchProcess:
            return False

    def read_process_logs(self) -> str:
        """Return what the controller's process, or the batch system, wrote outside the events."""
        paths = [*self.path.glob("*.log"), *self.path.glob("*.OU")]
        return "".join(path.read_text(errors="replace") for path in paths)

    def _has_file(self, name: str) -> bool:
        """NFS may answer a lookup from its cache of absent names, but revalidates a directory to list it."""
        return name in os.listdir(self.path)
