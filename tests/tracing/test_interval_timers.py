"""A periodic timer fails no file operation of native code, and its handler can still end a wait."""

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
