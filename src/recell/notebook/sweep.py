"""Runs a notebook for each combination of parameter values (journal/provenance.md)."""

import fnmatch
import itertools
import json
import os
import subprocess
import sys
import tempfile
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from recell.client.session import Session
from recell.formats.errors import InvalidInputError, RecellError
from recell.formats.records import load_record
from recell.formats.trace import EffectKind, Effects, Observation, ObservationKind
from recell.formats.volatility import VolatileKind
from recell.notebook.cell_index import SavedCell
from recell.notebook.checkpoint_records import list_modified_files
from recell.notebook.checkpoints import StoredCheckpoint, find_checkpoint
from recell.notebook.dependencies import join_phrases
from recell.tracing.locations.paths import (
    MODULE_SEARCH_PATTERNS,
    PathMapper,
    format_subject,
    iterate_ancestors,
    split_listing_subject,
)
from recell.tracing.observations.assumptions import PATH_KINDS
from recell.tracing.outputs.aliases import LinkResolver

MAX_VARIANT_COUNT = 10_000


@dataclass(eq=False)
class Execution:
    """The subjects that one execution of a cell, with its tasks, has used. Variants may share it.

    Links among their parents are resolved. If it `has_raced`, another process changed one of its files.
    """

    changes: set[str]
    removed_trees: set[str]
    reads: set[str]
    listings: list[tuple[str, str]]  # The directory and the pattern of each.
    has_raced: bool


@dataclass(eq=False)
class Variant:
    """`status` is "complete" or "failed". `executions` are those of the cells in `checkpoint`."""

    parameters: dict[str, str]
    status: str = ""
    error: str = ""
    wall_s: float = 0.0
    checkpoint: StoredCheckpoint | None = None
    executions: list[Execution] = field(default_factory=list)

    def has_changes(self) -> bool:
        return any(item.changes for item in self.executions)


def list_variants(parameters: Sequence[tuple[str, str]]) -> list[Variant]:
    """Each of `parameters` is a name and its comma-separated values."""
    values: dict[str, list[str]] = {}
    variant_count = 1
    for name, text in parameters:
        if name in values:
            raise InvalidInputError(f"-p {name} is given twice; separate its values by commas")
        values[name] = list(dict.fromkeys(item.strip() for item in text.split(",")))
        if not all(values[name]):
            raise InvalidInputError(f"-p {name} has an empty value in {text!r}")
        variant_count *= len(values[name])
    if variant_count > MAX_VARIANT_COUNT:
        raise InvalidInputError(
            f"The parameters have {variant_count:,} combinations; the limit is {MAX_VARIANT_COUNT:,}"
        )
    return [Variant(dict(zip(values, row, strict=True))) for row in itertools.product(*values.values())]


class Sweep:
    """Each variant is a `recell run` of `path` under `name`. `notify` receives progress and notices."""

    def __init__(
        self, session: Session, path: str, name: str, job_count: int, notify: Callable[[str], None]
    ) -> None:
        self._session, self._path, self._name = session, path, name
        self._job_count, self._notify = job_count, notify
        self._executions: dict[bytes, Execution] = {}

    def run_variants(self, variants: list[Variant]) -> None:
        """The first runs alone, so that the cells which no parameter affects execute once.

        Variants that use one path could read each other's file, so they run one at a time.
        If the first writes any file, the second also runs alone to show that. A failed cell's writes are
        unknown, so only complete variants count. So are all writes to ignored paths.
        """
        remaining, complete_count, job_count = list(variants), 0, self._job_count
        if job_count > 1 and remaining[2:] and os.environ.get("RECELL_IGNORE_PATHS", "").strip(":"):
            self._notify(
                "The variants run one at a time, because they could share a file in RECELL_IGNORE_PATHS"
            )
            job_count = 1
        while remaining:
            self._run_variant(variant := remaining.pop(0))
            complete_count += variant.status == "complete"
            if complete_count > any(item.has_changes() for item in variants):
                break
        if job_count > 1 and remaining[1:] and not _find_conflicts(variants):
            remaining = self._run_concurrently(remaining, variants)
        for variant in remaining:
            self._run_variant(variant)
        if paths := _find_conflicts(variants):
            self._notify(
                f"The variants overwrite {_format_paths(paths)}, so they ran one at a time. To keep every "
                "version and run them at once, put the parameters in the path"
            )

    def _run_concurrently(self, remaining: list[Variant], variants: list[Variant]) -> list[Variant]:
        """Run those `remaining` of `variants` at once. Return the ones that must run again, alone."""
        with ThreadPoolExecutor(self._job_count) as executor:
            list(executor.map(self._run_variant, remaining))
        if paths := _find_conflicts(variants):
            self._notify(f"Running those again one at a time, because they raced for {_format_paths(paths)}")
            return remaining
        # A scratch file in TMPDIR is no effect, so only the executions that met each other show that race.
        if any(execution.has_raced for item in remaining for execution in item.executions):
            self._notify("Running those again one at a time, because one's file changed while it ran")
            return remaining
        if all(item.status == "complete" for item in remaining):
            return []
        # A failed cell's writes are unknown. They may have caused a failure, or changed another's output.
        self._notify("Running the failed variants and those that write files again, one at a time")
        shared = set(variants[0].executions)
        return [
            item
            for item in remaining
            if item.status == "failed"
            or any(execution.changes for execution in set(item.executions) - shared)
        ]

    def _run_variant(self, variant: Variant) -> None:
        with tempfile.TemporaryDirectory() as directory:
            report_path = Path(directory, "report.json")
            options = [text for item in variant.parameters.items() for text in ("-p", *item)]
            options += ["--name", self._name, "--report", str(report_path), "--quiet"]
            command = [sys.executable, "-P", "-m", "recell", "run", *options, "--", self._path]
            process = subprocess.run(
                command,
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.PIPE,
                errors="replace",
            )
            if not report_path.exists():  # No cell has run, so the other variants would fail too.
                error_type = InvalidInputError if process.returncode == 2 else RecellError
                raise error_type(
                    process.stderr.strip().removeprefix("Error: ")
                    or f"recell run exited with {process.returncode}"
                )
            report = json.loads(report_path.read_text())
        errors = [
            f"cell {cell['index']}: {cell['error']}" for cell in report["cells"] if cell["status"] == "failed"
        ]
        variant.status, variant.wall_s = "failed" if process.returncode else "complete", report["wall_s"]
        variant.error = (
            (errors or process.stderr.strip().splitlines() or [""])[-1] if process.returncode else ""
        )
        variant.checkpoint, variant.executions = None, []
        if report["checkpoint"]:
            variant.checkpoint = find_checkpoint(self._session, f"{report['name']}@{report['checkpoint']}")
            roots = variant.checkpoint.notebook.roots
            variant.executions = [self._load_execution(cell, roots) for cell in variant.checkpoint.cells]
        values = ", ".join(map("=".join, variant.parameters.items()))
        self._notify(f"{values}: {variant.status}" + f" in {variant.error}" * bool(variant.error))

    def _load_execution(self, cell: SavedCell, roots: dict[str, str]) -> Execution:
        """Contents prove nothing: two racing cells can both record that of the later write."""
        key = os.urandom(16) if cell.record.volatile_reasons else msgspec.msgpack.encode(cell.entry)
        if key not in self._executions:
            effects = load_record(self._session.store, cell.entry.effects, Effects).files
            observations = load_record(self._session.store, cell.entry.observations, list[Observation])
            changes = {item.path for item in effects if item.kind is not EffectKind.MAKE_DIRECTORY}
            reasons = cell.record.volatile_reasons
            changed_inputs = {item.subject for item in reasons if item.kind is VolatileKind.CHANGED_INPUT}
            resolver = LinkResolver(mapper := PathMapper(self._session.file_view.get_view()))
            listings = (
                split_listing_subject(item.subject)
                for item in observations
                if item.kind is ObservationKind.LISTING
            )

            def resolve_subjects(subjects: Iterable[str]) -> set[str]:
                return {mapper.to_subject(resolver.resolve_entry(item)[1]) for item in subjects}

            execution = Execution(
                resolve_subjects(changes | list_modified_files([cell.record], roots)),
                resolve_subjects(item.path for item in effects if item.kind is EffectKind.DELETE),
                resolve_subjects(item.subject for item in observations if item.kind in PATH_KINDS),
                [
                    (mapper.to_subject(resolver.resolve_directory(path + "/")[1]), pattern)
                    for path, pattern, _ in listings
                ],
                cell.record.has_volatile_kind(VolatileKind.CONCURRENT_CHANGE)
                or not changed_inputs.issubset(map(format_subject, changes)),
            )
            self._executions.setdefault(key, execution)
        return self._executions[key]


def _find_conflicts(variants: Iterable[Variant]) -> list[str]:
    """Return the subjects whose state in one of `variants` can depend on when another one runs.

    A path that only one saved cell changes, and every user of the path restores, has one state.
    """
    users = defaultdict[Execution, set[Variant]](set)
    for variant in variants:
        for execution in variant.executions:
            users[execution].add(variant)
    writers, removers = defaultdict[str, set[Execution]](set), defaultdict[str, set[Execution]](set)
    names = defaultdict[str, set[str]](set)
    for execution in users:
        for subject in execution.changes:
            writers[subject].add(execution)
            names[subject.rpartition("/")[0]].add(subject.rpartition("/")[2])
        for subject in execution.removed_trees:
            removers[subject].add(execution)

    def has_conflict(subject: str, execution: Execution) -> bool:
        """Return whether another variant can change `subject`, which `execution` uses."""
        changers = writers.get(subject, set()).union(
            *(removers.get(tree, ()) for tree in (iterate_ancestors(subject) if removers else ()))
        )
        if len(changers) == 1:
            return not users[execution] <= users[next(iter(changers))]
        return bool(changers) and any(
            len(users[item]) > 1 or users[item] != users[execution] for item in changers
        )

    def list_used_subjects(execution: Execution) -> Iterator[str]:
        yield from execution.changes | execution.reads
        for directory, pattern in execution.listings:
            if pattern not in MODULE_SEARCH_PATTERNS:
                parent = directory.rstrip("/")
                yield from (f"{parent}/{name}" for name in fnmatch.filter(names.get(parent, ()), pattern))

    return sorted(
        {
            item
            for execution in users
            if writers
            for item in list_used_subjects(execution)
            if has_conflict(item, execution)
        }
    )


def _format_paths(subjects: list[str]) -> str:
    return join_phrases(list(map(format_subject, subjects)), limit=3)
