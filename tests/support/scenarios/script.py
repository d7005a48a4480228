"""What every scenario script shares: its options, its conditions and its exit status.

A script exits with 0 if the product is right, 1 if the bug shows, and 2 if its set-up failed.
"""

import os
import signal
import subprocess
import sys
import time
import traceback

# With --control, a script leaves out the trigger of its bug.
IS_CONTROL = "--control" in sys.argv
BUG_STATUS, SETUP_FAILURE_STATUS = 1, 2
_RESTART_VARIABLE = "SCENARIO_PROCESS_ID"


class SetupError(Exception):
    """A step failed that precedes the behaviour under test."""


def require_condition(value, message):
    if not value:
        raise SetupError(message)
    return value


def require_equal(actual, expected, subject):
    require_condition(actual == expected, f"{subject} is {actual!r}, not {expected!r}")


def wait_until(predicate, timeout, interval=0.1):
    """Return the first true value of `predicate`, or a false one after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not (value := predicate()) and time.monotonic() < deadline:
        time.sleep(interval)
    return value


def require_within(predicate, timeout, interval=0.02):
    require_condition(
        wait_until(predicate, timeout, interval), f"condition is false after timeout={timeout} s"
    )


def select_case(cases):
    """Return the value of `cases` whose key is a command-line argument."""
    (option,) = cases.keys() & sys.argv
    return cases[option]


def restart_under(*command):
    """Start this script again as the arguments of `command`. In the restarted script, do nothing."""
    if os.environ.get(_RESTART_VARIABLE) != str(os.getpid()):
        os.environ[_RESTART_VARIABLE] = str(os.getpid())
        if subprocess.run([*command, "true"]).returncode:
            sys.exit(SETUP_FAILURE_STATUS)
        os.execvp(command[0], [*command, sys.executable, *sys.orig_argv[1:]])


def enter_mount_namespace():
    restart_under("unshare", "--mount")


def enter_network_namespace():
    """Enter private network and mount namespaces. All ports are free, and no rule outlives the script."""
    restart_under("unshare", "--net", "--mount", "sh", "-c", 'ip link set lo up && exec "$@"', "sh")


def exit_with_outcome(get_outcome):
    """`get_outcome()` returns (expected, actual), which must be equal, or (expected, actual, is_correct)."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(SETUP_FAILURE_STATUS))
    try:
        expected, actual, *verdict = get_outcome()
    except Exception:
        traceback.print_exc()
        sys.exit(SETUP_FAILURE_STATUS)
    print(f"expected: {expected!r}\nactual: {actual!r}")
    [is_correct] = verdict or [expected == actual]
    sys.exit(0 if is_correct else BUG_STATUS)
