"""Lookups stay bounded, and results stay unique, while the inputs of a task or cell keep changing."""

import json
import os
import random

import pytest

from recell.client.matching import find_matches
from recell.cluster import store_messages
from recell.cluster.blocking_store import BlockingStore
from recell.cluster.variants import lookup_variants
from recell.formats.entry import DIGEST_ONLY, Entry, EntryKind, make_key
from recell.formats.history import MAX_SELECTOR_COUNT
from recell.formats.records import encode_record
from recell.formats.trace import Observation, ObservationKind, View, compute_variant
from recell.tracing.environment.variables import get_variable_state
from recell.tracing.files.digests import FileDigests
from recell.tracing.observations.assumptions import Assumptions
from recell.tracing.observations.validation import Validator
from tests.support.notebooks import Project


class History:
    """One key, whose work reads environment variables. It is also the FileView that `find_matches` needs."""

    def __init__(self, store):
        self.store, self.assumptions = store, Assumptions()
        self.key = make_key(EntryKind.TASK, os.urandom(32))

    def create_validator(self, view):
        return Validator(view, FileDigests(self.store))

    def publish_result(self, inputs):
        observations = [
            Observation(ObservationKind.ENVIRONMENT_VARIABLE, name, get_variable_state(name, inputs))
            for name in sorted(inputs)
        ]
        (record,) = self.store.put([encode_record(observations)])
        entry = Entry(compute_variant(observations), b"\0" + os.urandom(8), record)
        self.store.publish([(self.key, entry)])
        return entry

    def find_entry(self, inputs):
        (match,) = find_matches(self, View("/", "/", environ=inputs), [self.key])
        return match and match[0]

    def count_listed_entries(self):
        return len(self.store.lookup([self.key])[0])


@pytest.fixture
def history(cluster):
    store = BlockingStore(cluster.config)
    yield History(store)
    store.close()


INPUTS_BY_PATTERN = {
    "fixed": lambda day: {"OFFSET": str(day), "GRID": "1"},
    "growing": lambda day: {"LISTING": str(day)} | {f"DAY_{index}": "1" for index in range(day)},
    "rolling": lambda day: {"LISTING": str(day)} | {f"DAY_{index}": "1" for index in range(day, day + 7)},
    "alternating": lambda day: {"MODE": str(day % 2), f"OFFSET_{day % 2}": str(day)},
}


@pytest.mark.parametrize("is_released_list", [False, True])
@pytest.mark.parametrize("pattern", INPUTS_BY_PATTERN)
def test_list_stays_short_and_every_version_is_found(history, pattern, is_released_list):
    """Release 0.1 left all variants in the list, as publishing without lookups does."""
    versions, expected = list(map(INPUTS_BY_PATTERN[pattern], range(40))), []
    for inputs in versions:
        assert is_released_list or history.find_entry(inputs) is None
        expected.append(history.publish_result(inputs))

    assert list(map(history.find_entry, versions)) == expected
    assert history.count_listed_entries() <= 4
    names = [(history.key, entry.variant) for entry in expected]
    assert history.store.run(lookup_variants(history.store.client, names)) == expected


@pytest.mark.parametrize("seed", range(4))
def test_oldest_matching_entry_wins_among_nondeterministic_reads(history, seed):
    generator, published = random.Random(seed), []
    for _ in range(120):
        inputs = {name: generator.choice("0123") for name in ("A", "B", "C")}
        expected = next((entry for reads, entry in published if reads.items() <= inputs.items()), None)
        assert history.find_entry(inputs) == expected
        reads = {name: inputs[name] for name in generator.sample(sorted(inputs), generator.choice([2, 2, 3]))}
        published.append((reads, history.publish_result(reads)))


def test_result_survives_the_eviction_of_its_selector(history):
    expected = history.publish_result({"FIRST": "1"})
    for index in range(MAX_SELECTOR_COUNT + 2):
        history.publish_result({f"INPUT_{index}": "1"})
    assert history.find_entry({}) is None
    assert history.count_listed_entries() == MAX_SELECTOR_COUNT + 1

    history.publish_result({"FIRST": "1"})

    assert history.find_entry({"FIRST": "1"}) == expected


def test_archived_entry_can_be_flagged_replaced_and_discarded(history):
    client, inputs = history.store.client, {"OFFSET": "0"}
    lost = history.publish_result(inputs)
    history.publish_result({"OFFSET": "1"})
    assert history.find_entry(inputs) == lost

    flagged = Entry(lost.variant, lost.result, lost.observations, flags=DIGEST_ONLY)
    history.store.run(client.replace([(history.key, lost, flagged)]))
    assert history.find_entry(inputs) == flagged
    replacement = history.publish_result(inputs)
    assert history.find_entry(inputs) == replacement
    history.store.run(client.discard([(history.key, replacement)]))
    assert history.find_entry(inputs) is None


def test_lookup_of_long_lists_spans_several_messages(history):
    entry = Entry(b"", bytes(store_messages.LOOKUP_BATCH_BYTES // 8))
    keys = [history.key[:3] + os.urandom(30) for _ in range(10)]
    history.store.publish([(key, entry) for key in keys])
    assert history.store.lookup([*keys, history.key]) == [[entry]] * 10 + [[]]


GENERATOR = """
import random, recell
def generate_block(path):
    COUNT('generate')
    with open(path) as file:
        return random.Random(int(file.read())).randbytes(1_000_000)
"""


@pytest.mark.parametrize(
    "source", ["block = generate_block('seed.txt')", "block = recell.task(generate_block).submit('seed.txt')"]
)
def test_checkpoint_keeps_only_the_archived_version_that_it_used(create_cluster, tmp_path, source):
    project = Project(tmp_path)
    project.environment["RECELL_CLUSTER"] = str(create_cluster(workers=1).cluster_file)

    def count_executions(seed):
        project.write_file("seed.txt", str(seed))
        return project.run([GENERATOR, source], "--name", "daily").counts["generate"]

    assert list(map(count_executions, [0, 1, 2, 3, 1])) == [1, 1, 1, 1, 0]
    project.run_command("prune", "daily", "--keep", "1")
    for _ in range(2):
        report = json.loads(project.run_command("gc", "--keep-unused", "0s", "--json").stdout)

    assert 1_000_000 < report["live_bytes"] < 1_100_000
    project.run_command("fsck")
    assert list(map(count_executions, [1, 3])) == [0, 1]
