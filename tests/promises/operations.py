"""Groups the events of histories into operations and commits."""

import collections
import dataclasses
from collections.abc import Iterable
from typing import Any

from tests.promises.history import Event, happens_before


@dataclasses.dataclass(eq=False)
class Operation:
    """Indexing gives an argument. `completion` is None if the user's machine failed first."""

    invocation: Event
    completion: Event | None = None
    disconnection: Event | None = None
    reads: list[Event] = dataclasses.field(default_factory=list)
    executions: list[Event] = dataclasses.field(default_factory=list)

    def __getitem__(self, name: str) -> Any:
        return self.invocation[name]

    def __str__(self) -> str:
        return f"{self['action']} {self['id']} by {self['user']} at {self['site']}"

    @property
    def success(self) -> Event | None:
        return self.completion if self.completion and self.completion["kind"] == "success" else None

    @property
    def failure(self) -> Event | None:
        return None if self.success else self.completion

    def may_overlap(self, start: Event, end: Event | None) -> bool:
        return not happens_before(self.completion, start) and not happens_before(end, self.invocation)


@dataclasses.dataclass
class Commit:
    """A run or import, and the first `delete` or `prune` that may have dropped its checkpoint."""

    operation: Operation
    removal: Operation | None = None

    @property
    def checkpoint(self) -> str | None:
        """None unless the commit was acknowledged."""
        return self.operation.success and self.operation.success["checkpoint"]

    @property
    def release(self) -> Event | None:
        return self.removal and self.removal.invocation


def group_operations(events: Iterable[Event]) -> dict[str, Operation]:
    events = list(events)
    operations = {event["id"]: Operation(event) for event in events if event["kind"] == "invocation"}
    for event in events:
        if operation := operations.get(event.fields.get("id")):
            if event["kind"] in ("success", "failure"):
                operation.completion = event
            elif event["kind"] == "disconnection":
                operation.disconnection = event
            elif event["kind"] == "execution":
                operation.executions.append(event)
            if "values" in event.fields:
                operation.reads.append(event)
    return operations


def find_commits(operations: Iterable[Operation]) -> dict[tuple[str, str], list[Commit]]:
    """Return the commits of each (site, name), oldest first. One user changes a name, sequentially."""
    commits_by_name = collections.defaultdict(list)
    for operation in operations:
        if operation["action"] in ("run", "import"):
            commits_by_name[operation["site"], operation["name"]].append(Commit(operation))
        elif operation["action"] in ("delete", "prune"):
            commits = commits_by_name[operation["site"], operation["name"]]
            for commit in commits if operation["action"] == "delete" else commits[:-1]:
                commit.removal = commit.removal or operation
    return commits_by_name


def is_topic_reclaimed(operations: Iterable[Operation], topic: int) -> bool:
    """Return whether the first two operations on `topic` succeeded, and read no value in common."""
    readers = [item for item in operations if item.invocation.fields.get("topic") == topic][:2]
    values = [
        {item for read in reader.reads for item in read["values"].items()}
        for reader in readers
        if reader.success
    ]
    return len(values) == 2 and values[0].isdisjoint(values[1])
