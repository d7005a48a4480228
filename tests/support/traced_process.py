"""Runs source code under a tracer in a child process, because a seccomp filter cannot be removed."""

import os
import pickle
import signal
import subprocess
import sys
import traceback
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from recell.formats.merkle import hash_stream
from recell.formats.trace import ObservationKind, View
from recell.formats.volatility import format_reasons
from recell.tracing.files.digests import FileDigests
from recell.tracing.observations.resolution import Trace, resolve_trace
from recell.tracing.observations.validation import Validator
from recell.tracing.recording.access_log import AccessLog
from recell.tracing.tracer import start_tracer
from recell.tracing.view import capture_view


@dataclass
class Execution:
    """`result` is the value that the source assigned to the variable of that name."""

    result: Any
    view: View
    log: AccessLog | None
    trace: Trace

    def get_subjects(self, kind: ObservationKind) -> list[str]:
        return [item.subject for item in self.trace.observations if item.kind == kind]

    def list_reasons(self):
        return format_reasons(self.trace.volatile_reasons)

    def describe_changes(self, view: View | None = None) -> list[str]:
        """Assert that the work is reusable, and return what has changed since it ran."""
        assert not self.trace.volatile_reasons, self.trace.volatile_reasons
        validator = Validator(view or self.view, FileDigests())
        return [validator.describe_change(item) for item in validator.find_changes(self.trace.observations)]


class TracedProcess:
    """A context manager. Successive executions share one namespace, as cells do."""

    def __init__(self, directory: Path, *command_prefix: str, **environment: str) -> None:
        self.process = subprocess.Popen(
            [*command_prefix, sys.executable, "-P", __file__],
            cwd=directory,
            env={**os.environ, **environment},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            start_new_session=True,
        )

    def __enter__(self) -> "TracedProcess":
        return self

    def __exit__(self, *exception_info: object) -> None:
        os.killpg(self.process.pid, signal.SIGTERM)
        self.process.communicate()

    def execute(self, source: str, stage_writes: bool = False) -> Execution:
        pickle.dump((source, stage_writes), self.process.stdin)
        self.process.stdin.flush()
        reply = pickle.load(self.process.stdout)
        if isinstance(reply, str):
            raise RuntimeError(reply)
        return Execution(*reply)


class MemoryFileStore:
    """The file methods of ContentStore."""

    def __init__(self) -> None:
        self.files: dict[bytes, bytes] = {}

    def put_file(self, path: str) -> bytes:
        with open(path, "rb") as stream:
            content = hash_stream(stream)
        self.files[content] = Path(path).read_bytes()
        return content

    def get(self, contents: list[bytes]) -> list[list[bytes]]:
        return [[self.files[content]] for content in contents]

    def get_file(self, content: bytes, path: str) -> None:
        Path(path).write_bytes(self.files[content])

    def find_missing(self, contents: list[bytes]) -> list[bytes]:
        return [content for content in contents if content not in self.files]


def read_tree(directory: Path) -> dict[str, bytes | None]:
    """Map each relative path below `directory` to its bytes, or to None for a directory."""
    paths = directory.rglob("*")
    return {str(path.relative_to(directory)): path.read_bytes() if path.is_file() else None for path in paths}


def serve_requests() -> None:
    replies = os.fdopen(os.dup(1), "wb")
    os.dup2(2, 1)
    directory = os.getcwd()
    sys.path.insert(0, directory)
    namespace = {"__name__": "__main__"}
    exec("import glob, os, shutil, subprocess, sys, tempfile; from pathlib import Path", namespace)
    tracer, digests = start_tracer(), FileDigests()
    while True:
        source, stage_writes = pickle.load(sys.stdin.buffer)
        try:
            view = capture_view(directory)
            with tracer.observe(view, stage_writes):
                exec(source, namespace)
            reply = (
                namespace.pop("result", None),
                view,
                tracer.log,
                resolve_trace(tracer.log, view, digests),
            )
        except Exception as error:
            locations = [
                f"{frame.f_code.co_filename}:{line}" for frame, line in traceback.walk_tb(error.__traceback__)
            ]
            reply = "\n".join([*locations, repr(error)])
        pickle.dump(reply, replies)
        replies.flush()


if __name__ == "__main__":
    serve_requests()
