"""The workload reaches the mechanisms that depend on its sizes, variables and imports."""

import subprocess
import sys

from tests.promises.code_paths import COUNTERS
from tests.promises.history import read_events
from tests.promises.scenarios import check_rules, count_code_path, create_barrier
from tests.support.cluster import wait_until
from tests.support.preloading import start_private_session, wait_for_servers


def test_every_counted_function_exists(tmp_path):
    lines = [
        "from tests.promises.code_paths import install_counters",
        f"install_counters('{tmp_path}/events')",
    ]
    lines += [f"import recell.{target.partition(':')[0]}" for target in COUNTERS]
    subprocess.run([sys.executable, "-c", "\n".join(lines)], check=True)


def test_corrupt_transient_values_in_a_forked_run(start_run):
    run = start_run(counts_paths=True)
    user, history_path = run.workload.create_user("admin"), run.workload.history.path
    with start_private_session() as executor:
        assert executor.submit(user.run_shuffle, "admin/shuffle", 0, 0).result()
        executor.submit(wait_for_servers).result()
        barrier = create_barrier(run)
        shuffle = executor.submit(user.run_shuffle, "admin/shuffle", 0, 1)
        try:
            wait_until(
                lambda: any("band/0/1/" in item.fields.get("key", "") for item in read_events(history_path)),
                background=shuffle,
            )
            run.injector.inject_fault("corrupt-disk", "worker", 0)
        finally:
            barrier.unlink()
        assert shuffle.result()
    check_rules(run, None, set())
    assert count_code_path(run, "cells confirmed by a proof") > 0
    assert count_code_path(run, "forked runs") > 0
    # Each of the 4 producers is repeated once without a fault, because the first run has used up its values.
    assert count_code_path(run, "producers of lost transient values repeated") > 4
