"""A periodic timer fails no file operation of native code, and its handler can still end a wait."""

import textwrap

import pytest

PROBES = """
import ctypes, signal
signal.setitimer(signal.ITIMER_{timer}, 60, 0.0005)
signal.signal(signal.{name}, lambda *_: None)
signal.setitimer(signal.ITIMER_{timer}, 0.0005, 0.0005)
libc, status = ctypes.CDLL(None), ctypes.create_string_buffer(256)
result = sum(libc.statfs(b"data", status) != 0 for _ in range(10_000))
signal.setitimer(signal.ITIMER_{timer}, 0)
"""
WATCHDOG = """
import signal, threading
def raise_timeout(*_):
    signal.setitimer(signal.ITIMER_REAL, 0)
    raise TimeoutError
signal.signal(signal.SIGALRM, raise_timeout)
lock, (reader, writer) = threading.Lock(), os.pipe()
lock.acquire()
try:
    signal.setitimer(signal.ITIMER_REAL, 0.2, 0.2)
    {wait}
except TimeoutError:
    result = "interrupted"
"""


@pytest.mark.parametrize(("timer", "name"), [("REAL", "SIGALRM"), ("PROF", "SIGPROF")])
def test_native_probes_find_their_file(process, directory, timer, name):
    (directory / "data").touch()
    assert process.execute(PROBES.format(timer=timer, name=name)).result == 0


@pytest.mark.parametrize("wait", ["os.read(reader, 1)", "lock.acquire()"])
def test_handler_ends_a_blocking_call(process, wait):
    assert process.execute(WATCHDOG.format(wait=wait)).result == "interrupted"


def test_handler_ends_a_blocking_call_in_a_fork(process):
    """Tasks and preloaded runs execute in forks, where `main_thread().native_id` is the parent's."""
    watchdog = textwrap.indent(WATCHDOG.format(wait="os.read(reader, 1)"), "    ")
    source = f"""
import faulthandler
if (child_id := os.fork()) == 0:
    faulthandler.dump_traceback_later(30, exit=True)
{watchdog}
    os._exit(0 if result == "interrupted" else 2)
result = os.waitpid(child_id, 0)[1]
"""
    assert process.execute(source).result == 0
