"""Runs a notebook for each combination of parameter values (journal/provenance.md)."""

import itertools
import json
import os
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from recell.client.session import Session
from recell.formats.errors import InvalidInputError, RecellError
from recell.formats.records import load_record
from recell.formats.trace import EffectKind, Effects
from recell.notebook.checkpoint_records import list_modified_files
from recell.notebook.checkpoints import StoredCheckpoint, find_checkpoint
from recell.notebook.dependencies import join_phrases
from recell.tracing.locations.paths import format_subject

MAX_VARIANT_COUNT = 10_000


@dataclass(eq=False)
class Variant:
    """`status` is "complete" or "failed". `files` identifies the executions that changed each subject."""

    parameters: dict[str, str]
    status: str = ""
    error: str = ""
    wall_s: float = 0.0
    checkpoint: StoredCheckpoint | None = None
    files: dict[str, set[bytes]] = field(default_factory=dict)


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

    def run_variants(self, variants: list[Variant]) -> None:
        """The first runs alone, so that the cells which no parameter affects execute once.

        Variants that write one path could read each other's file, so they run one at a time.
        If the first writes any file, the second also runs alone to show that. A failed cell's writes are
        unknown, so only complete variants count.
        """
        remaining, complete_count = list(variants), 0
        while remaining:
            self._run_variant(variant := remaining.pop(0))
            complete_count += variant.status == "complete"
            if complete_count > any(item.files for item in variants):
                break
        if self._job_count > 1 and remaining[1:] and not _find_conflicts(variants):
            with ThreadPoolExecutor(self._job_count) as executor:
                list(executor.map(self._run_variant, remaining))
            if not (paths := _find_conflicts(variants)):
                remaining = []
            else:
                self._notify(
                    f"Running those again one at a time, because they raced for {_format_paths(paths)}"
                )
        for variant in remaining:
            self._run_variant(variant)
        if paths := _find_conflicts(variants):
            self._notify(
                f"The variants overwrite {_format_paths(paths)}, so they ran one at a time. To keep every "
                "version and run them at once, put the parameters in the path"
            )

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
        variant.checkpoint, variant.files = None, {}
        if report["checkpoint"]:
            variant.checkpoint = find_checkpoint(self._session, f"{report['name']}@{report['checkpoint']}")
            for cell in variant.checkpoint.cells:
                # Contents prove nothing: two racing cells can both record that of the later write.
                execution_id = (
                    os.urandom(16) if cell.record.volatile_reasons else msgspec.msgpack.encode(cell.entry)
                )
                effects = load_record(self._session.store, cell.entry.effects, Effects).files
                subjects = {item.path for item in effects if item.kind is not EffectKind.MAKE_DIRECTORY}
                for subject in subjects | list_modified_files(
                    [cell.record], variant.checkpoint.notebook.roots
                ):
                    variant.files.setdefault(subject, set()).add(execution_id)
        values = ", ".join(map("=".join, variant.parameters.items()))
        self._notify(f"{values}: {variant.status}" + f" in {variant.error}" * bool(variant.error))


def _find_conflicts(variants: Iterable[Variant]) -> list[str]:
    """Return the subjects that several of `variants` change, other than by the same saved cells."""
    contents: dict[str, list[set[bytes]]] = {}
    for variant in variants:
        for subject, items in variant.files.items():
            contents.setdefault(subject, []).append(items)
    return sorted(key for key, sets in contents.items() if any(item != sets[0] for item in sets))


def _format_paths(subjects: list[str]) -> str:
    return join_phrases(list(map(format_subject, subjects)), limit=3)
