"""The checker's rules, on small written histories."""

import sys

import pytest

from tests.promises.checker import Checker
from tests.promises.history import History
from tests.promises.user import User

KEY = "sample/0/0"


class HistoryBuilder:
    def __init__(self, directory, host):
        self.host, self.history = host, History(directory / f"{host}.jsonl")
        self.history.append("beacon", host=host, sizes={})

    def add_operation(self, action, nonce=None, executes=False, result=None, error=None, **arguments):
        append, identity = self.history.append, f"{self.host}-{self.history.path.stat().st_size}"
        append("invocation", id=identity, action=action, user="ada", **{"site": "main", **arguments})
        if executes:
            append("execution", id=identity, key=KEY, nonce=nonce)
        if error:
            append("failure", id=identity, status=1, output=error)
        else:
            append("success", id=identity, **(result or {}), **({"values": {KEY: nonce}} if nonce else {}))

    def add_run(self):
        self.add_operation("run", "a", executes=True, result={"checkpoint": "c"}, name="n")

    def receive_beacon(self, sender):
        self.history.append("beacon", host=self.host, sizes={sender.host: sender.history.path.stat().st_size})

    def find_violated_rules(self, **options):
        violations = Checker(self.history.path.parent.iterdir()).find_violations(**options)
        return {violation.rule for violation in violations} - {"complete-history"}


@pytest.fixture
def builder(tmp_path):
    return HistoryBuilder(tmp_path, "first")


@pytest.mark.parametrize("is_ordered", [False, True])
def test_only_a_beacon_makes_an_execution_on_another_machine_a_rerun(builder, tmp_path, is_ordered):
    other = HistoryBuilder(tmp_path, "second")
    other.receive_beacon(builder)
    builder.add_operation("compute", "a", executes=True)
    if is_ordered:
        other.receive_beacon(builder)
    other.add_operation("compute", "a", executes=True)
    assert builder.find_violated_rules() == ({"no-rerun"} if is_ordered else set())


@pytest.mark.parametrize(
    ("steps", "is_allowed"),
    [("delete 0s", True), ("0s delete", False), ("delete 14d", False), ("0s", False), ("prune 0s", False)],
)
def test_a_second_value_needs_a_removal_and_then_a_collection(builder, steps, is_allowed):
    builder.add_run()
    for step in steps.split():
        builder.add_operation("gc" if step[0].isdigit() else step, name="n", keep_unused=step)
    builder.add_operation("compute", "b", executes=True)
    assert builder.find_violated_rules() == (set() if is_allowed else {"one-result", "no-rerun"})


@pytest.mark.parametrize(
    ("rule", "action", "fields"),
    [
        ("intact-content", "compute", {"nonce": "a", "result": {"corrupt_keys": [KEY]}}),
        ("intact-content", "load", {"nonce": "b"}),
        ("consistent-inputs", "compute", {"nonce": "a", "result": {"inconsistent_keys": [KEY]}}),
        ("consistent-inputs", "compute", {"nonce": "a", "topic": 1}),
        ("identical-restore", "load", {"nonce": "b", "checkpoint": "c", "site": "partner"}),
        ("no-rerun", "load", {"nonce": "a", "checkpoint": "c", "site": "partner", "executes": True}),
        ("durable-name", "list", {"result": {"heads": {}}}),
        ("explained-failure", "load", {"name": "n", "checkpoint": "c", "error": "There is no notebook"}),
        ("explained-failure", "fsck", {"error": '{"problem_count": 1}'}),
    ],
)
def test_wrong_response_after_a_run_is_reported(builder, rule, action, fields):
    builder.add_run()
    builder.add_operation(action, **fields)
    assert rule in builder.find_violated_rules()


def test_unavailability_is_allowed_only_before_the_verification(builder):
    builder.add_operation("compute", error="The cluster is unreachable")
    assert not builder.find_violated_rules()
    builder.history.append("verification")
    builder.add_operation("compute", error="The cluster is unreachable")
    assert builder.find_violated_rules() == {"explained-failure"}


@pytest.mark.parametrize(
    ("discarded_nonce", "nonce", "expected"),
    [("a", "b", set()), ("a", "a", {"discarded-result"}), ("z", "b", {"one-result", "no-rerun"})],
)
def test_invalidation_permits_and_requires_a_second_value(builder, discarded_nonce, nonce, expected):
    builder.add_run()
    builder.add_operation("invalidate", name="n", discarded={KEY: discarded_nonce})
    builder.add_operation("compute", nonce, executes=nonce != "a")
    assert builder.find_violated_rules() == expected


def test_invalidation_excuses_no_earlier_second_value(builder):
    builder.add_run()
    builder.add_operation("compute", "b", executes=True)
    builder.add_operation("invalidate", name="n", discarded={KEY: "a"})
    assert builder.find_violated_rules() == {"one-result", "no-rerun"}


def test_reboot_excuses_a_waiting_gc_but_does_not_count_as_progress(builder):
    builder.history.append("boot")
    builder.history.append("fault", fault="flap store", fault_id="f")
    builder.history.append("invocation", id="g", action="gc", user="ada", site="main", keep_unused="0s")
    assert builder.find_violated_rules() == {"finite-operation", "gc-progress"}
    builder.history.append("boot")
    assert builder.find_violated_rules() == {"gc-progress"}


def test_timeout_ends_an_operation_whose_output_is_awaited(builder, tmp_path_factory, monkeypatch):
    monkeypatch.setattr("tests.promises.user.OPERATION_TIMEOUT", 0.5)
    directory = tmp_path_factory.mktemp("user")
    user = User("ada", "main", directory / "cluster.toml", directory, directory, builder.history)
    user.run_process("kernel", [sys.executable, "-c", "input()"], lambda process: process.stdout.readline())
    assert builder.find_violated_rules() == {"finite-operation", "explained-failure"}


@pytest.mark.parametrize(
    ("steps", "nonce", "is_allowed"),
    [("fault probe", "b", True), ("fault probe", "a", False), ("probe fault", "b", False)],
)
def test_store_faults_need_a_later_probe_that_reclaimed(builder, steps, nonce, is_allowed):
    for step in steps.split():
        if step == "fault":
            builder.history.append("fault", fault="kill store", fault_id="f")
            continue
        builder.add_operation("run", "a", executes=True, result={"checkpoint": "c"}, name="n", topic=0)
        builder.add_operation("delete", name="n")
        builder.add_operation("gc", keep_unused="0s")
        builder.add_operation("compute", nonce, executes=nonce != "a", topic=0)
        builder.history.append("reclamation-probe", topics=[0])
    assert builder.find_violated_rules(requires_probe=True) == (set() if is_allowed else {"gc-reclamation"})
