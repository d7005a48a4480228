"""Searches what the work sends to its subprocesses for environment variables, as their scripts are searched.

That is the standard input of a program, as in `%%bash`, and the pickled functions that a pool receives.
"""

import os
import re
import weakref
from typing import Any

from recell.tracing.environment.programs import find_command_variables, is_text
from recell.tracing.hooks.dates import record_pool_readings
from recell.tracing.hooks.patching import Function, wrap_function, wrap_permanently
from recell.tracing.hooks.pool_inputs import record_pool_use
from recell.tracing.recording.access_log import NoteKind
from recell.tracing.scope import add_note, is_recording

# The names of a pickled function's code are short strings, each after its length and before a memo opcode.
_PICKLED_ACCESS = re.compile(rb"\x8c(\x07environ|\x08environb|\x06getenv|\x0aexpandvars)\x94")
_PICKLED_NAME = re.compile(rb"\x8c.([A-Z][A-Z0-9_]*)\x94", re.DOTALL)


def install_program_input_hooks() -> None:
    wrap_function("subprocess", "Popen.__init__", _start_program)
    wrap_function("subprocess", "Popen.communicate", _communicate)
    wrap_function("asyncio.unix_events", "_UnixWritePipeTransport.write", _write_input)
    wrap_permanently("multiprocessing.connection", "Connection._send_bytes", _send_message)


def _start_program(original: Function, process: Any, /, *args: Any, **kwargs: Any) -> None:
    original(process, *args, **kwargs)
    if process.stdin is not None and is_recording():
        # A strong reference would keep the pipe open after the work has dropped it.
        reference, write = weakref.ref(process.stdin), type(process.stdin).write
        process.stdin.write = lambda data: _write_input(write, reference(), data)


def _communicate(original: Function, process: Any, input: Any = None, *args: Any, **kwargs: Any) -> Any:
    _record_input(input)
    return original(process, input, *args, **kwargs)


def _write_input(original: Function, stream: Any, data: Any) -> Any:
    _record_input(data)
    return original(stream, data)


def _record_input(data: object) -> None:
    if isinstance(data, str):
        data = data.encode(errors="replace")
    if isinstance(data, bytes | bytearray) and is_text(data) and is_recording():
        for name in find_command_variables([bytes(data)]):
            add_note(NoteKind.VARIABLE, name)


def _send_message(original: Function, connection: Any, data: Any) -> Any:
    record_pool_use()
    if is_recording():
        record_pool_readings(data)
    if is_recording() and _PICKLED_ACCESS.search(data):
        for name in [b"*", *_PICKLED_NAME.findall(data)]:
            add_note(NoteKind.VARIABLE, os.fsdecode(name))
    return original(connection, data)
