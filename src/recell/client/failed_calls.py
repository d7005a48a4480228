"""Lists failed calls in files that only the user can read, for `recell debug` (journal/profiles.md).

A file says how to make the call again. It has none of the call's functions, globals or environment.
"""

import contextlib
import os
import re
import time
from collections.abc import Mapping
from pathlib import Path

import msgspec

from recell.client.batch import Batch
from recell.client.call_handover import CallTarget
from recell.client.programs import Program
from recell.cluster.embedded import get_home_directory
from recell.execution.messages import CallSource, Failure
from recell.formats.digest import Digest, compute_short_id, hash_parts
from recell.tracing.environment.variables import is_session_variable

MAX_CALL_COUNT = 100
RETENTION = 7 * 86_400


class FailedCall(msgspec.Struct):
    """The last of `targets` failed. `program` submits the first, and each submits the next as a nested call.

    `error` is the exception's type, since its message may quote a global, or else recell's own message.
    `variable_digests` are those of the environment variables, hashed with `salt`.
    """

    source: CallSource
    description: str
    error: str
    worker: str
    program: Program
    targets: list[CallTarget]
    salt: bytes
    variable_digests: dict[str, Digest]

    def list_changed_variables(self, environ: Mapping[str, str]) -> list[str]:
        digests = _hash_variables(self.salt, environ)
        return sorted(name for name, digest in self.variable_digests.items() if digests.get(name) != digest)


def save_failed_call(
    batch: Batch, index: int, failure: Failure, program: Program, parent: FailedCall | None
) -> bool:
    """Return False if the home directory is not writable. Also remove the expired calls of every name.

    The failure joins those of the run of `parent`, the repeated call that has submitted it.
    """
    assert batch.source
    salt, target = os.urandom(16), CallTarget(batch.name, batch.fingerprints[index], batch.sequence_number)
    call = FailedCall(
        parent.source if parent else batch.source,
        f"{batch.name}({', '.join(failure.argument_reprs)})",
        _get_exception_type(failure.message) if failure.traceback else failure.message,
        failure.origin.worker,
        program,
        [*(parent.targets if parent else ()), target],
        salt,
        _hash_variables(salt, batch.get_group().view.environ),
    )
    directory, prefix = get_home_directory() / "failures", compute_short_id(call.source.name)
    with contextlib.suppress(OSError):
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        path = directory / f"{prefix}-{time.time_ns()}.call"
        with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
            file.write(msgspec.msgpack.encode(call))
        paths = sorted(directory.glob("*-*.call"))
        excess_paths = [item for item in paths if item.name.startswith(prefix)][:-MAX_CALL_COUNT]
        for item in paths:
            if item in excess_paths or _get_failure_time(item) < time.time() - RETENTION:
                item.unlink(missing_ok=True)
        return True
    return False


def load_failed_calls(name: str) -> list[tuple[float, FailedCall]]:
    """Return the time and the call of each failure in the last run of `name` that had any.

    Those of the cell that failed last come first, and among them the most deeply nested.
    """
    calls = []
    for path in sorted((get_home_directory() / "failures").glob(f"{compute_short_id(name)}-*.call")):
        with contextlib.suppress(OSError, msgspec.DecodeError):  # Its run may be writing or removing it.
            calls.append(
                (_get_failure_time(path), msgspec.msgpack.decode(path.read_bytes(), type=FailedCall))
            )
    last_times = {call.source: failure_time for failure_time, call in calls}
    calls = [item for item in calls if item[1].source.run_id == calls[-1][1].source.run_id]
    return sorted(calls, key=lambda item: (-last_times[item[1].source], -len(item[1].targets)))


def _get_exception_type(message: str) -> str:
    """The message of a SyntaxError has lines of source."""
    match = re.search(r"^[\w.<>]+(?=:|$)", message, re.MULTILINE)
    return match[0] if match else "Exception"


def _hash_variables(salt: bytes, environ: Mapping[str, str]) -> dict[str, Digest]:
    return {
        name: hash_parts(salt, f"{name}={value}".encode(errors="surrogatepass"))
        for name, value in environ.items()
        if not is_session_variable(name)
    }


def _get_failure_time(path: Path) -> float:
    digits = path.stem.rpartition("-")[2]
    return int(digits) / 1e9 if digits.isdecimal() else time.time()
