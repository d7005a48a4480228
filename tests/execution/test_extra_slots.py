"""Leases that oversubscribe a worker: their number, their promotion, and the limits of all its tasks."""

import asyncio
import contextlib
import os
import subprocess
import sys
from types import SimpleNamespace

import pytest

from recell.cluster.deployment.machine import measure_free_memory_fraction
from recell.execution.protocol import WorkerInfo
from recell.execution.worker import activity
from recell.execution.worker.activity import Activity, ActivityProbe
from recell.execution.worker.extra_slots import ExtraSlots
from recell.execution.worker.slots import EXTRA_OFFER_DELAY, Slots
from tests.support.cluster import RECELL_COMMAND, wait_until
from tests.support.simulation.loop import simulated

TASK_SOURCE = """
import os, sys, time, recell

@recell.task
def hold_memory(name, size, output_name):
    with open(f"signals/{name}.attempts", "a") as file:
        file.write("x")
    data = b"x" * (size << 20)
    if output_name:
        with open(output_name, "a") as file:
            file.write("x")
    open(f"signals/{name}.running", "w").close()
    while not os.path.exists(f"signals/{name}.release"):
        time.sleep(0.02)
    return len(data) >> 20

name, size, output_name = sys.argv[1:]
assert hold_memory.map([name], size=int(size), output_name=output_name).result() == [int(size)]
"""


async def create_busy_slots(users):
    slots = Slots(WorkerInfo("worker", len(users), {}), lambda: None)
    for index, user in enumerate(users):
        slots.add_lease(index, 0, user)
        assert await slots.acquire_slot(index, None, 0, 0.0)
    return slots


@simulated
async def test_no_extra_slot_is_offered_while_a_regular_one_is_free_or_about_to_be():
    slots = Slots(WorkerInfo("worker", 1, {}), lambda: None)
    assert slots.create_extra_offer() is None
    slots.add_lease("lease", 0, "alice")
    await slots.acquire_slot("lease", 1.0, 0, 0.0)
    assert slots.create_extra_offer().excluded_users == {"alice"}
    await asyncio.sleep(0.9)
    assert slots.create_extra_offer() is None


@simulated
async def test_no_extra_slot_is_offered_between_short_leases():
    slots = await create_busy_slots(["alice"])
    slots.remove_lease(0)
    slots.add_lease(1, 0, "alice")
    assert await slots.acquire_slot(1, None, 0, 0.0)
    assert slots.create_extra_offer() is None
    await asyncio.sleep(EXTRA_OFFER_DELAY + 0.01)
    assert slots.create_extra_offer().accepts_lease("bob", 0)


@simulated
async def test_extra_slots_are_limited_per_user_and_in_all():
    slots = await create_busy_slots(["alice"] * 7 + ["bob"])
    for user in ("bob", "carol", "dave"):
        for index in range(2):
            assert slots.create_extra_offer().accepts_lease(user, 0)
            slots.add_lease((user, index), 0, user, is_extra=True)
        assert user == "dave" or {"alice", user} <= slots.create_extra_offer().excluded_users
    assert slots.create_extra_offer() is None


@simulated
async def test_oldest_extra_lease_takes_over_the_next_regular_slot():
    slots = await create_busy_slots(["alice"])
    for user in ("bob", "carol"):
        slots.add_lease(user, 0, user, is_extra=True)
        assert await slots.acquire_slot(user, None, 0, 0.0)
    slots.remove_lease(0)
    assert (list(slots.extra_leases), slots.free_count) == (["carol"], -1)
    slots.remove_lease("bob")
    assert (list(slots.extra_leases), slots.free_count) == ([], 0)


@simulated
async def test_blocked_parent_lends_its_extra_slot_to_nested_tasks():
    slots = await create_busy_slots(["alice"])
    slots.add_lease("parent", 0, "bob", is_extra=True)
    assert not slots.create_extra_offer().accepts_lease("bob", 1)
    slots.block_lease("parent", 0)
    assert slots.create_extra_offer().accepts_lease("bob", 1)
    assert not slots.create_extra_offer().accepts_lease("bob", 0)
    slots.resume_lease("parent")
    assert list(slots.extra_leases) == ["parent"]


@simulated
async def test_extra_slot_with_many_blocked_parents_takes_only_deeper_tasks():
    slots = await create_busy_slots(["alice"])
    for index, depth in enumerate([0, 1, 1, 2]):
        assert slots.create_extra_offer().accepts_lease("bob", depth)
        slots.add_lease(("parent", index), depth, "bob", is_extra=True)
        slots.block_lease(("parent", index), depth)
    offer = slots.create_extra_offer()
    assert [offer.accepts_lease("bob", depth) for depth in (1, 2, 3)] == [False, False, True]


@simulated
async def test_timeouts_do_not_count_the_time_that_extra_leases_take():
    slots = await create_busy_slots(["alice"])
    start_time = slots.get_task_time()
    await asyncio.sleep(1)
    slots.add_lease("edit", 0, "bob", is_extra=True)
    await asyncio.sleep(4)
    slots.remove_lease("edit")
    await asyncio.sleep(1)
    assert slots.get_task_time() - start_time == pytest.approx(1 + 4 / 2 + 1)


@simulated
async def test_worker_with_a_stalled_task_offers_no_extra_slot():
    slots = await create_busy_slots(["alice"])
    assert ExtraSlots([SimpleNamespace(stall=Activity.BLOCKED)], slots, None).create_offer() is None


@pytest.mark.parametrize(("cpu_share", "expected"), [(1.0, Activity.STARVED), (0.25, Activity.BUSY)])
def test_task_that_shares_its_core_with_extra_leases_is_not_stalled(monkeypatch, cpu_share, expected):
    cpu_times = iter([0.0, 0.15])
    monkeypatch.setattr(activity, "_read_cpu_time", lambda _: next(cpu_times))
    monkeypatch.setattr(activity, "list_process_trees", list)
    probe = ActivityProbe(os.getpid())
    monkeypatch.setattr(probe, "_sample_threads", lambda _: {Activity.STARVED})
    probe.take_sample(0.0, cpu_share)
    assert probe.take_sample(1.0, cpu_share) is expected


def test_free_memory_counts_a_cgroup_limit_without_its_file_pages(tmp_path):
    for name, text in {
        "proc/self/cgroup": "0::/job\n",
        "sys/fs/cgroup/job/memory.max": "1000\n",
        "sys/fs/cgroup/job/memory.current": "1000\n",
        "sys/fs/cgroup/job/memory.stat": "anon 990\nactive_file 4\ninactive_file 6\n",
    }.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    assert measure_free_memory_fraction(tmp_path) == pytest.approx(0.01)


def test_extra_task_yields_to_the_memory_limit_and_runs_later(create_cluster, tmp_path):
    cluster, signals = create_cluster(workers=0), tmp_path / "signals"
    signals.mkdir()
    (tmp_path / "script.py").write_text(TASK_SOURCE)

    def start_process(user, *command):
        variables = {"RECELL_CLUSTER": cluster.issue_credential(user), "RECELL_IGNORE_PATHS": signals}
        process = subprocess.Popen(command, cwd=tmp_path, env={**os.environ, **variables})
        stack.callback(process.wait)
        stack.callback(process.kill)
        return process

    def start_task(user, size, output_name=""):
        return start_process(user, sys.executable, "script.py", user, str(size), output_name)

    def count_attempts(user):
        return len(path.read_text()) if (path := signals / f"{user}.attempts").exists() else 0

    def get_metric(name):
        return sum(node["metrics"].get(name, 0) for node in cluster.get_statuses().values())

    with contextlib.ExitStack() as stack:
        start_process("workers", *RECELL_COMMAND, "node", "--slots", "1", "--memory", "600M")
        alice = start_task("alice", 250)
        wait_until((signals / "alice.running").exists, background=alice)
        (signals / "small.release").touch()
        assert start_task("small", 1).wait(60) == 0
        evicted = {"large": start_task("large", 400), "appending": start_task("appending", 1, "output")}
        wait_until(lambda: get_metric("queue_released_claims_total") == 2)
        assert list(map(count_attempts, evicted)) == [1, 1]
        assert not (tmp_path / "output").exists()
        for user in ("alice", *evicted):
            (signals / f"{user}.release").touch()
        assert [process.wait(60) for process in (alice, *evicted.values())] == [0, 0, 0]
    assert list(map(count_attempts, ["alice", "small", *evicted])) == [1, 1, 2, 2]
    assert (tmp_path / "output").read_text() == "x"
