"""Runs the self-test of a library's release once for each installation, in a process of its own."""

import contextlib
import os
import subprocess
import sys

from recell.formats.digest import hash_parts
from recell.tracing.unfiltered_thread import call_unfiltered

_PROGRAM_PATH = os.path.join(os.path.dirname(__file__), "self_test.py")
_TIMEOUT = 120


def get_self_test_failure(package: str, version: str) -> str:
    """Return what failed in `version` of `package`, or "". No cell or task observes this."""
    return call_unfiltered(_read_or_run_test, package, version)


def _read_or_run_test(package: str, version: str) -> str:
    # Installing recell again gives its files a new time.
    key = repr((package, version, sys.prefix, sys.version, os.stat(_PROGRAM_PATH).st_mtime_ns))
    home = os.path.expanduser(os.environ.get("RECELL_HOME") or "~/.recell")
    path = os.path.join(home, "self-tests", hash_parts(key.encode()).hex())
    if os.path.exists(path):
        return ""
    # Only a pass is saved. The cause of a failure may be another package, a full disk or an interrupt.
    if not (failure := _run_test(package, version)):
        with contextlib.suppress(OSError):
            os.makedirs(os.path.dirname(path), exist_ok=True)
            open(path, "wb").close()
    return failure


def _run_test(package: str, version: str) -> str:
    command = [sys.executable, "-P", "-m", "recell.tracing.self_test", package, version]
    try:
        process = subprocess.run(
            command, stdin=subprocess.DEVNULL, capture_output=True, errors="replace", timeout=_TIMEOUT
        )
    except (OSError, subprocess.TimeoutExpired) as error:
        return str(error)
    if process.returncode:
        return process.stderr.strip().rpartition("\n")[2] or f"it exited with status {process.returncode}"
    return process.stdout.splitlines()[-1]
