"""The checker's rules for files. One user, on one machine, changes an output directory or a dataset."""

import collections
from collections.abc import Iterator
from typing import TYPE_CHECKING

from tests.promises.history import happens_before
from tests.promises.operations import Operation

if TYPE_CHECKING:
    from tests.promises.checker import Checker


def check_outputs_match(checker: "Checker") -> Iterator[str]:
    """From the end of a successful run until the next run, its files hold what it returned."""
    writers = _group_by_argument(checker, "output_directory")
    for inspection in checker.select_events("inspection"):
        started = [
            item for item in writers[inspection["directory"]] if happens_before(item.invocation, inspection)
        ]
        if started and happens_before(started[-1].success, inspection):
            files, expected = inspection["files"], started[-1].reads[-1]["outputs"]
            if files != expected:
                yield f"after {started[-1]}, {inspection['directory']} has {files}; expected {expected}"


def check_outputs_are_whole(checker: "Checker") -> Iterator[str]:
    """Even after a failed run, a task's file has all the bytes that some execution wrote."""
    digests = {event["digest"] for event in checker.select_events("file")}
    for inspection in checker.select_events("inspection"):
        if inspection["directory"].endswith("/outputs"):
            for name, digest in inspection["files"].items():
                if digest not in digests:
                    yield f"{inspection['directory']}/{name} has bytes that no execution wrote"


def check_own_writes(checker: "Checker") -> Iterator[str]:
    """A cell reads back another text than its own only if it executed while another run wrote that path."""
    for operations in _group_by_argument(checker, "shared_path").values():
        for operation in operations:
            if not (success := operation.success) or success["answer"] == operation["text"]:
                continue
            if success["author"] != operation["id"]:
                yield f"{operation} restored the answer {success['answer']!r} of {success['author']}"
            elif not any(
                other["text"] != operation["text"]
                and operation.may_overlap(other.invocation, other.completion)
                for other in operations
            ):
                yield f"{operation} ran alone, wrote {operation['text']!r} and read {success['answer']!r}"


def check_inputs_are_fresh(checker: "Checker") -> Iterator[str]:
    """A rewrite that failed, or that executed twice, may still take effect at any later time.

    The effects of a run count as its reads do, also those of a process that it has replaced.
    """
    effects = collections.defaultdict(list)
    for event in checker.select_events("effect"):
        effects[event["id"]].append(event)
    execution_counts = collections.Counter(event["id"] for event in checker.select_events("rewrite"))
    operations = _group_by_argument(checker, "dataset")
    for creation in checker.select_events("dataset"):
        rewrites = [item for item in operations[creation["dataset"]] if item["action"] == "rewrite"]
        for operation in operations[creation["dataset"]]:
            uses = [(read, read["versions"]) for read in operation.reads]
            uses += [(operation.invocation, effect["versions"]) for effect in effects[operation["id"]]]
            for event, versions in uses:
                expected, uncertain = list(creation["versions"]), set()
                for rewrite in (item for item in rewrites if happens_before(item.invocation, event)):
                    for index, version in rewrite["versions"].items():
                        if rewrite.success:
                            expected[int(index)] = version
                        if not rewrite.success or execution_counts[rewrite["id"]] > 1:
                            uncertain.add((int(index), version))
                for index, (version, latest) in enumerate(zip(versions, expected, strict=True)):
                    if version != latest and (index, version) not in uncertain:
                        yield f"{operation} used version {version} of input {index}; expected {latest}"


def _group_by_argument(checker: "Checker", name: str) -> dict[str, list[Operation]]:
    groups = collections.defaultdict(list)
    for operation in checker.operations:
        if name in operation.invocation.fields:
            groups[operation[name]].append(operation)
    return groups
