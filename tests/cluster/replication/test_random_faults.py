"""Seeded fault simulations, and seeded defects that they must detect."""

import pytest

from recell.cluster.replication import differences, entry_lists, grace, planner
from recell.cluster.replication.backup import Backup
from recell.cluster.replication.holdings import Holdings
from recell.cluster.replication.log_trimming import LogTrimmer
from recell.cluster.replication.recent_writes import RecentWrites
from recell.cluster.replication.replicator import Replicator
from recell.storage.engine import StorageEngine
from recell.storage.node_storage import AsyncStorage
from tests.support.simulated_disk import simulate_cold_index
from tests.support.simulation import linearizability
from tests.support.simulation.loop import run_simulation
from tests.support.simulation.store_workload import (
    simulate_catch_up,
    simulate_faults,
    simulate_large_store,
    simulate_refills,
)


async def skip_step(*arguments):
    pass


DEFECTS = {
    "one copy acknowledged": (Replicator, "_open_batches", lambda *arguments: []),
    "no fsync": (AsyncStorage, "sync", skip_step),
    "no fence": (Backup, "_select_unfenced", lambda self, changes, version: changes),
    "last write wins": (entry_lists, "_supersedes", lambda entry, stored: True),
    "uncommitted reads": (Replicator, "is_committed", lambda *arguments: True),
    "no epoch check on reads": (Replicator, "verify_epochs", skip_step),
    "stale records merged": (Holdings, "_erase_record_pages", lambda *arguments: iter(())),
}
CATCH_UP_DEFECTS = {
    "log lost in a restart": (StorageEngine, "scan_metadata", lambda *arguments: {}),
    "log trimmed before the commit": (LogTrimmer, "_commit_writes", skip_step),
    "overflow forgotten": (RecentWrites, "_save_gaps", lambda self: self._gaps.clear()),
    "logs used for a substitute": (differences, "_has_continuous_base", lambda *arguments: True),
    "logs used for a lost disk": (planner._EpochPlanner, "_has_lost_base", lambda *arguments: False),
}

REFILL_DEFECTS = {
    "empty disks trusted": (planner._EpochPlanner, "_remove_lost_disks", lambda self, nodes: nodes),
}
# Tried first. Each also runs without the defect below. A change in timing can move a detection elsewhere.
DETECTING_SEEDS = {
    "no epoch check on reads": 23,
    "empty disks trusted": 6,
    "overflow forgotten": 7,
    "logs used for a lost disk": 9,
    "log trimmed before the commit": 18,
}


@pytest.mark.parametrize("seed", range(24))
def test_histories_are_linearizable_and_nothing_saved_is_lost(seed):
    run_simulation(simulate_faults(seed))


@pytest.mark.parametrize("seed", range(6))
def test_slow_nodes_cost_no_right_answer(seed):
    run_simulation(simulate_faults(seed, has_slow_nodes=True))


@pytest.mark.parametrize("seed", range(6))
def test_catching_up_from_logs_loses_nothing(seed):
    run_simulation(simulate_catch_up(seed))


@pytest.mark.parametrize("seed", range(2))
def test_catching_up_with_the_default_grace_period_loses_nothing(seed):
    with simulate_large_store(grace_period=grace.MAX_GRACE_PERIOD):
        run_simulation(simulate_faults(seed, has_restarts=True))


@pytest.mark.parametrize("seed", [5, 6])
def test_crash_during_a_refill_loses_nothing(seed):
    run_simulation(simulate_refills(seed))


@pytest.mark.parametrize("seed", range(3))
def test_requests_that_wait_for_index_pages_stay_linearizable(seed, monkeypatch):
    simulate_cold_index(monkeypatch)
    run_simulation(simulate_faults(seed))


def test_seed_determines_the_history():
    first, second = (run_simulation(simulate_faults(1)).histories for _ in range(2))
    assert first == second


@pytest.mark.parametrize("defect", [*DEFECTS, *CATCH_UP_DEFECTS, *REFILL_DEFECTS])
def test_simulation_detects_a_seeded_defect(monkeypatch, defect):
    monkeypatch.setattr(*(DEFECTS | CATCH_UP_DEFECTS | REFILL_DEFECTS)[defect])
    simulate = simulate_faults
    if defect not in DEFECTS:
        simulate = simulate_catch_up if defect in CATCH_UP_DEFECTS else simulate_refills
    monkeypatch.setattr(linearizability, "MAX_STATE_COUNT", 50_000)
    violations = []
    for seed in dict.fromkeys([DETECTING_SEEDS.get(defect, 0), *range(60)]):
        try:
            run_simulation(simulate(seed))
        except* AssertionError as group:
            violations += group.exceptions
        except* linearizability.UndecidedHistoryError:
            pass  # This seed does not count as a detection.
        if violations:
            return
    pytest.fail("no seed detects the defect")
