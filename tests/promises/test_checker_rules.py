"""The checker's rules, on small written histories."""

import pytest

from tests.promises.checker import Checker
from tests.promises.history import History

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

    def find_violated_rules(self):
        violations = Checker(self.history.path.parent.iterdir()).find_violations()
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
