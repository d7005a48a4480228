"""Checks recorded histories against the promises in docs/promises.md. It never reads a timestamp."""

import collections
import itertools
import json
import re
import signal
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

from tests.promises import file_rules
from tests.promises.history import Event, happens_before, read_events
from tests.promises.operations import Operation, find_commits, group_operations, is_topic_reclaimed
from tests.promises.workload import MAIN_SITE

UNAVAILABLE = re.compile(r"The cluster (is unreachable|was unavailable)")
NOT_FOUND = re.compile(r"There is no (notebook|checkpoint)")
SESSION_EXPIRED = re.compile(r"was not committed: this client was disconnected")
STORE_FULL = re.compile(r"A store node's disk (has \d+ MiB free|is full)")
# Reads, deletions and GC must continue on a nearly full store.
WRITING_ACTIONS = ("compute", "run", "kernel", "rewrite")
MIN_GC_SUCCESS_RATE = 0.9
STORE_FAULT = re.compile(r"\b(store|controller|power loss|restore)\b")


class Violation(NamedTuple):
    rule: str
    detail: str


class Retention(NamedTuple):
    """A value is saved from `start` on, and GC must spare it until `end`, or forever if that is None.

    `invalidation` is the start of an `invalidate` that discards the value.
    """

    start: Event
    end: Event | None
    operation: Operation
    invalidation: Event | None


class Checker:
    def __init__(self, paths: Iterable[Path]) -> None:
        self.events = [event for path in paths for event in read_events(path)]
        self.operations = list(group_operations(self.events).values())
        self.commits = find_commits(self.operations)
        self._invalidations = {
            value: operation
            for operation in self.select_operations("invalidate")
            for value in operation["discarded"].items()
        }
        self.retentions = self._find_retentions()
        self._reclaim_intervals = self._find_reclaim_intervals()

    def find_violations(self, requires_probe: bool = False) -> list[Violation]:
        """With `requires_probe`, a history with store faults needs a reclamation probe after one of them."""
        rules = {
            "intact-content": self._check_content,
            "one-result": self._check_unique_results,
            "consistent-inputs": self._check_inputs,
            "no-rerun": self._check_reruns,
            "identical-restore": self._check_restores,
            "durable-name": self._check_names,
            "intact-arguments": self._check_arguments,
            "matching-output": lambda: file_rules.check_outputs_match(self),
            "whole-output": lambda: file_rules.check_outputs_are_whole(self),
            "own-write": lambda: file_rules.check_own_writes(self),
            "fresh-input": lambda: file_rules.check_inputs_are_fresh(self),
            "gc-progress": self._check_gc_progress,
            "gc-reclamation": lambda: self._check_reclamation(requires_probe),
            "discarded-result": self._check_invalidations,
            "finite-operation": self._check_termination,
            "explained-failure": self._check_failures,
            "complete-history": self._check_completeness,
        }
        return [Violation(rule, detail) for rule, check in rules.items() for detail in check()]

    def select_operations(self, action: str) -> list[Operation]:
        return [operation for operation in self.operations if operation["action"] == action]

    def select_events(self, kind: str) -> list[Event]:
        return [event for event in self.events if event["kind"] == kind]

    def find_fault_intervals(self, fault: str) -> list[tuple[Event, Event | None]]:
        ends = {event["fault_id"]: event for event in self.select_events("fault-end")}
        starts = (event for event in self.select_events("fault") if event["fault"].startswith(fault))
        return [(start, ends.get(start["fault_id"])) for start in starts]

    def select_cycles_under_flapping(self) -> list[Operation]:
        intervals = self.find_fault_intervals("flap store")
        return [
            cycle
            for cycle in self.select_operations("gc")
            if cycle["site"] == MAIN_SITE and any(cycle.may_overlap(*interval) for interval in intervals)
        ]

    def is_saved_throughout(self, retention: Retention, start: Event, end: Event) -> bool:
        return happens_before(retention.start, start) and not self._may_be_reclaimed(retention, end)

    def _find_retentions(self) -> dict[str, dict[str, list[Retention]]]:
        """Return the retentions at the main site, by key and nonce."""
        releases = {commit.operation: commit.release for commit in itertools.chain(*self.commits.values())}
        retentions: dict[str, Any] = collections.defaultdict(lambda: collections.defaultdict(list))
        for operation in self.operations:
            # A load reads by digest, not through the index, so it may return a value whose entry is gone.
            if operation["site"] == MAIN_SITE and operation["action"] != "load":
                end = releases.get(operation, operation.disconnection or operation.completion)
                for read in operation.reads:
                    for key, nonce in read["values"].items():
                        invalidation = self._invalidations.get((key, nonce))
                        retention = Retention(read, end, operation, invalidation and invalidation.invocation)
                        retentions[key][nonce].append(retention)
        return dict(retentions)

    def _find_reclaim_intervals(self) -> list[tuple[Event, Event | None]]:
        """Return the span of each `gc --keep-unused 0s`. A failed one lasts until a later cycle succeeds."""
        cycles = [cycle for cycle in self.select_operations("gc") if cycle["site"] == MAIN_SITE]

        def find_end(cycle: Operation) -> Event | None:
            later = [other.success for other in cycles if happens_before(cycle.completion, other.invocation)]
            return next(filter(None, later), None)

        return [
            (cycle.invocation, cycle.success or find_end(cycle))
            for cycle in cycles
            if cycle["keep_unused"] == "0s"
        ]

    def _may_be_reclaimed(self, retention: Retention, event: Event) -> bool:
        """Return whether `invalidate`, or GC after the end of `retention`, may have run before `event`."""
        if not happens_before(event, retention.invalidation):
            return True
        return not happens_before(event, retention.end) and any(
            not happens_before(end, retention.end) and not happens_before(event, start)
            for start, end in self._reclaim_intervals
        )

    def _check_content(self) -> Iterator[str]:
        executed = {(event["key"], event["nonce"]) for event in self.select_events("execution")}
        for operation in self.operations:
            for read in operation.reads:
                for key in read.fields.get("corrupt_keys", ()):
                    yield f"{operation} read wrong bytes for {key}"
                for key, nonce in read["values"].items():
                    if (key, nonce) not in executed:
                        yield f"{operation} read {key}={nonce}, which no execution produced"

    def _check_arguments(self) -> Iterator[str]:
        for event in self.select_events("corrupt-arguments"):
            yield f"{event['key']} received wrong bytes for {event['keys']} on {event.host}"

    def _check_gc_progress(self) -> Iterator[str]:
        cycles = self.select_cycles_under_flapping()
        if (success_count := sum(bool(cycle.success) for cycle in cycles)) < MIN_GC_SUCCESS_RATE * len(
            cycles
        ):
            yield f"{success_count} of {len(cycles)} gc commands finished while a store node flapped"

    def _check_reclamation(self, requires_probe: bool) -> Iterator[str]:
        probes = self.select_events("reclamation-probe")
        for probe in probes:
            if not any(is_topic_reclaimed(self.operations, topic) for topic in probe["topics"]):
                yield f"gc reclaimed none of the deleted topics {probe['topics']}"
        topics = {topic for probe in probes for topic in probe["topics"]}
        runs = [run for run in self.select_operations("run") if run.invocation.fields.get("topic") in topics]
        faults = [event for event in self.select_events("fault") if STORE_FAULT.search(event["fault"])]
        has_probe = any(happens_before(fault, run.invocation) for fault in faults for run in runs)
        if requires_probe and faults and not has_probe:
            yield f"no reclamation probe began after any of the {len(faults)} store faults"

    def _check_invalidations(self) -> Iterator[str]:
        for (key, nonce), invalidation in self._invalidations.items():
            for reader in {item.operation for item in self.retentions.get(key, {}).get(nonce, ())}:
                if happens_before(invalidation.success, reader.invocation):
                    yield f"{reader} read {key}={nonce}, which {invalidation} had discarded"

    def _check_termination(self) -> Iterator[str]:
        """Only a reboot of the user's machine excuses an operation that has no outcome."""
        last_boots = {event.host: event.offset for event in self.select_events("boot")}
        for operation in self.operations:
            start = operation.invocation
            if operation.failure and operation.failure["status"] is None:
                yield f"{operation} gave {operation.failure['output']}"
            elif not operation.completion and start.offset > last_boots.get(start.host, 0):
                yield f"{operation} never ended"

    def _check_inputs(self) -> Iterator[str]:
        for operation in self.operations:
            for read in operation.reads:
                for key in read.fields.get("inconsistent_keys", ()):
                    yield f"{operation} read {key} beside inputs that it was not computed from"
                if "topic" in operation.invocation.fields:
                    for key in read["values"]:
                        if not _is_requested(key, operation):
                            yield f"{operation} read {key}, which belongs to another topic or variant"

    def _check_unique_results(self) -> Iterator[str]:
        def may_precede(earlier: list[Retention], later: list[Retention]) -> bool:
            return all(self._may_be_reclaimed(old, new.start) for old in earlier for new in later)

        for key, by_nonce in self.retentions.items():
            for first, second in itertools.combinations(by_nonce.values(), 2):
                if not may_precede(first, second) and not may_precede(second, first):
                    yield f"{first[0].operation} and {second[0].operation} read different values of {key}"

    def _check_reruns(self) -> Iterator[str]:
        for operation in self.operations:
            for execution in operation.executions:
                key = execution["key"]
                if "checkpoint" in operation.invocation.fields:
                    yield f"{operation} executed {key}, which is in its checkpoint"
                    continue
                for retention in itertools.chain(*self.retentions.get(key, {}).values()):
                    if self.is_saved_throughout(retention, operation.invocation, execution):
                        yield f"{operation} executed {key}, which {retention.operation} had read before"
                        break

    def _check_restores(self) -> Iterator[str]:
        """Every view of a checkpoint, at any site, has the same values and variable digests."""
        first_views: dict[tuple[str, str], tuple[Operation, object]] = {}
        for operation in self.operations:
            if not (success := operation.success):
                continue
            checkpoint = (success.fields | operation.invocation.fields).get("checkpoint")
            if operation["action"] in ("export", "import") and success["checkpoint"] != checkpoint:
                yield f"{operation} returned checkpoint {success['checkpoint']}; expected {checkpoint}"
            for event, field in itertools.product({*operation.reads, success}, ("values", "digests")):
                if checkpoint and field in event.fields:
                    other, expected = first_views.setdefault((checkpoint, field), (operation, event[field]))
                    if event[field] != expected:
                        yield f"{operation} and {other} read different {field} from checkpoint {checkpoint}"

    def _check_names(self) -> Iterator[str]:
        """A listing shows the outcome of a name's last change, if that was acknowledged before it began."""
        for listing, ((site, name), commits) in itertools.product(
            self.select_operations("list"), self.commits.items()
        ):
            if not listing.success or listing["site"] != site:
                continue
            started = [c for c in commits if not happens_before(listing.success, c.operation.invocation)]
            if not started or not happens_before(started[-1].operation.success, listing.invocation):
                continue
            commit, head = started[-1], listing.success["heads"].get(name)
            if happens_before(listing.success, commit.release):
                if head != commit.checkpoint:
                    yield f"{listing} shows {name} at {head}; expected {commit.checkpoint}"
            elif head and happens_before(commit.removal.success, listing.invocation):
                yield f"{listing} shows {name} after {commit.removal}"

    def _check_failures(self) -> Iterator[str]:
        """At most one disk is lost or damaged at a time, so missing content is never explained."""
        full_intervals = self.find_fault_intervals("fill-disk store")
        verifications = {event.host: event for event in self.select_events("verification")}
        long_pauses = [event for event in self.select_events("fault") if "session timeout" in event["fault"]]
        for operation in self.operations:
            if not (failure := operation.failure):
                continue
            output = failure["output"]
            is_explained = (
                failure["status"] == -signal.SIGKILL
                or UNAVAILABLE.search(output)
                or (SESSION_EXPIRED.search(output) and any(_is_during(p, operation) for p in long_pauses))
                or (
                    STORE_FULL.search(output)
                    and operation["action"] in WRITING_ACTIONS
                    and any(operation.may_overlap(*interval) for interval in full_intervals)
                )
                or self._reports_injected_damage(operation)
                or ((NOT_FOUND.search(output) or _is_miss(operation)) and self._may_be_absent(operation))
            )
            if not is_explained or not happens_before(operation.invocation, verifications.get(failure.host)):
                yield f"{operation} exited with status {failure['status']}: {output}"

    def _reports_injected_damage(self, operation: Operation) -> bool:
        """Return whether `operation` is an fsck that found problems only on corrupted nodes."""
        output = operation.failure["output"]
        if (operation["action"], operation["site"]) != ("fsck", MAIN_SITE) or not output.startswith("{"):
            return False
        damaged_nodes = {
            event["node"]
            for event in self.select_events("fault")
            if event["fault"].startswith("corrupt") and not happens_before(operation.completion, event)
        }
        problems = json.JSONDecoder().raw_decode(output)[0].get("problems")
        return bool(problems) and {problem["node"] for problem in problems} <= damaged_nodes

    def _may_be_absent(self, operation: Operation) -> bool:
        """Return whether no acknowledged checkpoint that `operation` names was retained until it ended."""
        arguments = operation.invocation.fields
        return all(
            commit.removal is not operation and not happens_before(operation.completion, commit.release)
            for commit in self.commits.get((operation["site"], arguments.get("name")), ())
            if commit.checkpoint and commit.checkpoint == arguments.get("checkpoint", commit.checkpoint)
        )

    def _check_completeness(self) -> Iterator[str]:
        operation_ids = {operation["id"] for operation in self.operations}
        if unknown_ids := {event["id"] for event in self.select_events("execution")} - operation_ids:
            yield f"{len(unknown_ids)} operations caused executions but are in no history"
        user_hosts = {operation.invocation.host for operation in self.operations}
        for host in user_hosts - {event.host for event in self.select_events("verified")}:
            yield f"the final verification did not finish on {host}"
        if not self.retentions:
            yield "no result was acknowledged"


def _is_requested(key: str, operation: Operation) -> bool:
    stage, topic, *numbers = key.partition("<")[0].split("/")
    has_variant = stage not in ("sample", "state", "block")
    return int(topic) == operation["topic"] and (not has_variant or int(numbers[0]) in operation["variants"])


def _is_miss(operation: Operation) -> bool:
    return operation["action"] == "load" and "ContentMissingError" in operation.failure["output"]


def _is_during(fault: Event, operation: Operation) -> bool:
    return (
        fault["user"] == operation["user"]
        and happens_before(operation.invocation, fault)
        and happens_before(fault, operation.completion)
    )
