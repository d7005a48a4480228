"""Steps that the scenarios with seeded defects share."""

import contextlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.promises.checker import Checker
from tests.promises.history import read_events
from tests.promises.summary import summarize_history
from tests.promises.tasks import BARRIER_SUFFIX, INLINE_TOPIC
from tests.support.cluster import wait_until


def check_rules(run, defect, expected_rules):
    violations = run.verify_history().find_violations()
    if defect:
        assert {violation.rule for violation in violations} >= expected_rules, violations
    else:
        assert violations == [], violations


def count_events(run, kind):
    path = run.workload.history.path
    return path.exists() and sum(event["kind"] == kind for event in read_events(path))


def count_code_path(run, name):
    return summarize_history(Checker([run.workload.history.path]))["code_paths"][name]


def create_barrier(run):
    barrier = Path(f"{run.workload.history.path}{BARRIER_SUFFIX}")
    barrier.touch()
    return barrier


def save_results(run):
    user = run.workload.create_user("admin")
    assert user.compute_topic(0, [0]) is not None
    # An entry whose blob is lost fails its reader, but a lost inline result yields a second value.
    assert user.compute_topic(INLINE_TOPIC, [0]) is not None
    assert user.run_notebook("admin/analysis", 2, 0)


@contextlib.contextmanager
def block_first_attempt(run, operation=None):
    """Yield the barrier that blocks a task on worker-0, then pause that worker and let worker-1 finish."""
    barrier, user = create_barrier(run), run.workload.create_user("admin")
    run.cluster.kill_nodes("worker-1")
    with ThreadPoolExecutor(1) as executor:
        computation = executor.submit(operation or (lambda: user.compute_topic(INLINE_TOPIC, [0])))
        try:
            wait_until(lambda: count_events(run, "execution"), background=computation)
            yield barrier
            run.cluster.pause_node("worker-0")
        finally:
            barrier.unlink(missing_ok=True)
        run.cluster.start_nodes("worker-1")
        assert computation.result() is not None
