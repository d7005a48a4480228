"""Obtains a failed call's code, globals and arguments by running its program again (journal/profiles.md)."""

import contextlib
import os
import select
import signal
import socket
import subprocess
import sys
import tempfile
import threading
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec

from recell.client.call_handover import TARGET_VARIABLE, CallTarget, CapturedCall
from recell.client.failed_calls import FailedCall
from recell.client.programs import HANDOVER_VARIABLE
from recell.formats.errors import InvalidInputError, RecellError

POLL_INTERVAL = 0.05
EXIT_TIMEOUT = 10
# The path of a Unix socket has at most 103 bytes.
MAX_TEMPORARY_DIRECTORY_LENGTH = 70

_PARENT_COMMAND = "from recell.client.debugging import run_piped_call; run_piped_call()"


def reproduce_call(failure: FailedCall, script_arguments: Sequence[str]) -> CapturedCall:
    """The program's output goes to standard error. A nested call is reached by repeating its parents."""
    program = failure.program
    if len(script_arguments) != program.script_argument_count:
        raise InvalidInputError(
            f"The failed run had {program.script_argument_count} script argument(s), but --arguments has "
            f"{len(script_arguments)}. They are not saved, because they may be secrets"
        )
    command = [program.executable, *program.arguments, *script_arguments]
    parent = None if len(tempfile.gettempdirb()) <= MAX_TEMPORARY_DIRECTORY_LENGTH else "/tmp"
    with _exit_on_termination(), tempfile.TemporaryDirectory(prefix="recell-", dir=parent) as directory:
        if program.notebook:
            (notebook_path := Path(directory, "cells.ipynb")).write_bytes(program.notebook)
            command += ["--document", str(notebook_path)]
        call = _run_until_call(command, program.directory, b"", failure.targets[0], directory)
        for target in failure.targets[1:]:
            command = [program.executable, "-P", "-c", _PARENT_COMMAND]
            call = _run_until_call(command, "/", msgspec.msgpack.encode(call), target, directory)
    return call


@contextlib.contextmanager
def _exit_on_termination() -> Iterator[None]:
    """Raise SystemExit on SIGTERM and SIGHUP. The program has its own session, so it receives neither."""
    numbers = [item for item in (signal.SIGTERM, signal.SIGHUP) if signal.getsignal(item) is signal.SIG_DFL]
    for number in numbers:
        signal.signal(number, lambda number, frame: sys.exit(128 + number))
    try:
        yield
    finally:
        for number in numbers:
            signal.signal(number, signal.SIG_DFL)


def _run_until_call(
    command: list[str], working_directory: str, stdin: bytes, target: CallTarget, socket_directory: str
) -> CapturedCall:
    """If the process ends without `target`, return its first failed call of the same task.

    Without `stdin`, a read of standard input fails, as under `nohup`. A script that had piped input would
    otherwise replace its outputs with those of an empty input.
    """
    socket_path = os.path.join(socket_directory, os.urandom(4).hex())
    variables = {HANDOVER_VARIABLE: socket_path, TARGET_VARIABLE: msgspec.json.encode(target).decode()}
    with (
        socket.create_server(socket_path, family=socket.AF_UNIX) as server,
        open(os.devnull, "wb") as unreadable,
    ):
        try:
            process = subprocess.Popen(
                command,
                cwd=working_directory,
                env=os.environ | variables,
                stdin=subprocess.PIPE if stdin else unreadable,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                start_new_session=True,
            )
        except OSError as error:
            raise InvalidInputError(f"Cannot run {command[0]} in {working_directory}: {error}") from None
        is_muted = threading.Event()
        relay = threading.Thread(target=_relay_streams, args=(process, stdin, is_muted), daemon=True)
        relay.start()
        try:
            call = _receive_call(server, process)
            if process.poll() is not None:
                relay.join(1)  # A descendant may keep the pipe open.
        finally:
            is_muted.set()
            _stop_process(process)
    if call is None:
        raise RecellError(
            f"The repeated run ended with status {process.returncode}. It did not submit the failed call, "
            f"and no other call of {target.name} failed. Its code, inputs or environment have changed"
        )
    return call


def _receive_call(server: socket.socket, process: "subprocess.Popen[bytes]") -> CapturedCall | None:
    call = None
    while not (call and call.is_target):
        has_exited = process.poll() is not None
        if select.select([server], [], [], 0 if has_exited else POLL_INTERVAL)[0]:
            with server.accept()[0] as connection, connection.makefile("rb") as file:
                data = file.read()
            with contextlib.suppress(msgspec.DecodeError):  # Its sender was killed.
                call = msgspec.msgpack.decode(data, type=CapturedCall)
        elif has_exited:
            break
    return call


def _relay_streams(process: "subprocess.Popen[bytes]", stdin: bytes, is_muted: threading.Event) -> None:
    assert process.stdout
    if process.stdin:
        with contextlib.suppress(BrokenPipeError), process.stdin:
            process.stdin.write(stdin)
    with process.stdout:
        while data := os.read(process.stdout.fileno(), 2**16):
            if not is_muted.is_set():
                sys.stderr.buffer.write(data)
                sys.stderr.buffer.flush()


def _stop_process(process: "subprocess.Popen[bytes]") -> None:
    """Interrupt it as Ctrl-C does, so that it cancels its tasks."""
    for number in (signal.SIGINT, signal.SIGKILL):
        if process.poll() is None:
            os.killpg(process.pid, number)
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(EXIT_TIMEOUT)
