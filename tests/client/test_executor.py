"""`recell.Executor` follows the contract of `concurrent.futures.Executor`."""

from tests.support.notebooks import Project

SCRIPT = """
import asyncio, concurrent.futures, time
import pytest, recell

def power(base, exponent=2):
    COUNT("power")
    return base**exponent

async def run_in_loop(executor):
    return await asyncio.get_running_loop().run_in_executor(executor, power, 5)

with recell.Executor() as executor:
    assert isinstance(executor, concurrent.futures.Executor)
    futures = [executor.submit(power, base, exponent=3) for base in range(3)]
    assert sorted(future.result() for future in concurrent.futures.as_completed(futures)) == [0, 1, 8]
    assert list(executor.map(power, [2, 3], [4, 4])) == [16, 81]
    assert asyncio.run(run_in_loop(executor)) == 25
    assert isinstance(executor.submit(int, "text").exception(), ValueError)
    with pytest.raises(TimeoutError):
        list(executor.map(time.sleep, [1000], timeout=0.05))
    cancelled = executor.submit(time.sleep, 2000)
    assert cancelled.cancel() and concurrent.futures.wait([cancelled]).done
    last = executor.submit(power, 6)
assert last.done()
with pytest.raises(RuntimeError, match="after shutdown"):
    executor.submit(power, 1)
with pytest.raises(ValueError, match="retries"):
    recell.Executor(retries=-1)
"""


def test_executor_runs_each_call_once_across_processes(cluster, tmp_path):
    project = Project(tmp_path)
    script_path = project.write_file("script.py", SCRIPT)
    for expected_counts in ({"power": 7}, {}):
        project.run_python(script_path)
        assert project.take_counts()[1] == expected_counts


UNREAD_MAP_SCRIPT = """
import glob, time, recell

def write_file(index):
    time.sleep(0.5)
    open(f"{index}.txt", "w").close()

with recell.Executor() as executor:
    executor.map(write_file, range(3))
assert len(glob.glob("*.txt")) == 3
executor = recell.Executor()
executor.map(time.sleep, [3000])
executor.shutdown(cancel_futures=True)
"""


def test_shutdown_awaits_or_cancels_a_map_that_nobody_iterates(cluster, tmp_path):
    project = Project(tmp_path)
    project.run_python(project.write_file("script.py", UNREAD_MAP_SCRIPT))


def test_options_override_those_of_a_decorated_task(cluster, tmp_path):
    source = """
import os, recell

@recell.task
def draw_bytes():
    return os.urandom(8)

with recell.Executor(cache=False) as executor:
    assert executor.submit(draw_bytes).result() != executor.submit(draw_bytes).result()
"""
    Project(tmp_path).run_python("-c", source)


def test_cell_that_catches_the_timeout_of_a_future_is_volatile(cluster, tmp_path):
    cell = """
import recell, time
future = recell.Executor().submit(time.sleep, 1000)
try:
    future.result(timeout=0.01)
except TimeoutError:
    future.cancel()
del future
"""
    assert "after a timeout" in Project(tmp_path).run([cell]).get_reason(1)
