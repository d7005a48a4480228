"""`cached_property` computes once for each instance, on every supported Python."""

import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from recell.formats.cached_property import cached_property


class Holder:
    def __init__(self, compute_value):
        self.compute_value = compute_value

    @cached_property
    def value(self):
        return self.compute_value()


def test_concurrent_readers_get_one_value():
    values, has_second_call = [], threading.Event()

    def compute_value():
        values.append(value := object())
        if len(values) > 1:
            has_second_call.set()
        has_second_call.wait(0.2)
        return value

    holder = Holder(compute_value)
    with ThreadPoolExecutor(4) as pool:
        assert list(pool.map(lambda _: holder.value, range(4))) == values * 4


def test_instances_compute_concurrently():
    barrier = threading.Barrier(2, timeout=20)
    with ThreadPoolExecutor(2) as pool:
        assert set(pool.map(lambda holder: holder.value, [Holder(barrier.wait) for _ in range(2)])) == {0, 1}


def test_exception_is_not_cached():
    divisors = [2, 0]
    holder = Holder(lambda: 6 // divisors.pop())
    with pytest.raises(ZeroDivisionError):
        _ = holder.value
    assert (holder.value, holder.value) == (3, 3)


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_forked_child_does_not_wait_for_a_thread_of_its_parent():
    barrier = threading.Barrier(2, timeout=60)
    holder = Holder(lambda: [barrier.wait(), barrier.wait()])
    with ThreadPoolExecutor(1) as pool:
        pool.submit(lambda: holder.value)
        barrier.wait()
        if (pid := os.fork()) == 0:
            signal.signal(signal.SIGALRM, signal.SIG_DFL)
            signal.alarm(20)
            holder.compute_value = lambda: 7
            os._exit(holder.value)
        barrier.wait()
    assert os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) == 7
