"""Verifying a checkpoint under changed packages, and committing the user's decision to keep its results."""

import os
import time
from collections.abc import Callable, Sequence

from msgspec.structs import replace

from recell.client.session import Session
from recell.formats.acceptance import AcceptedChange, EnvironmentAcceptance
from recell.formats.checkpoint import encode_checkpoint
from recell.formats.errors import InvalidInputError
from recell.formats.merkle import build_tree
from recell.formats.records import encode_record, load_records
from recell.formats.trace import Observation
from recell.notebook.acceptance import find_acceptance
from recell.notebook.checkpoints import StoredCheckpoint
from recell.notebook.verification.report import Request, Verification
from recell.notebook.verification.verifier import verify_checkpoint
from recell.tracing.environment.accepted_changes import find_acceptable_changes, select_package_changes


def find_changes(
    session: Session, checkpoint: StoredCheckpoint, name: str, package_names: Sequence[str]
) -> list[AcceptedChange]:
    """Return the changes since `checkpoint`, with those that the user has already accepted for `name`.

    With `package_names`, the new ones are only those of these distributions.
    """
    contents = list(filter(None, (entry.observations for entry in checkpoint.manifest.cells)))
    records = load_records(session.store, contents, list[Observation])
    view = session.file_view.get_view()
    if not (changes := find_acceptable_changes((item for record in records for item in record), view)):
        raise InvalidInputError(
            f"{checkpoint.revision} used no package that differs here. If a run has replaced the results to "
            f"keep, pass --checkpoint with an earlier one from `recell log {checkpoint.run.name}`"
        )
    earlier = find_acceptance(session, name)
    selected = select_package_changes(changes, package_names) if package_names else changes
    by_subject = {(item.kind, item.subject): item for item in earlier.changes} if earlier else {}
    return sorted((by_subject | {(item.kind, item.subject): item for item in selected}).values())


def verify_changes(
    session: Session,
    checkpoint: StoredCheckpoint,
    changes: Sequence[AcceptedChange],
    sample_fraction: float | None,
    varying_patterns: Sequence[str],
    on_notice: Callable[[str], None],
) -> Verification:
    """Execute the checkpoint's own cells, so that edits of the notebook since do not matter."""
    sources = [source for source, _ in checkpoint.list_notebook_cells()]
    request = Request(session.directory, checkpoint.revision, sources, sample_fraction)
    request = replace(request, accepted_changes=tuple(changes))
    return verify_checkpoint(checkpoint, request, varying_patterns, on_notice)


def describe_evidence(verification: Verification, varying_patterns: Sequence[str]) -> str:
    executed_count = sum(cell.executed_task_count for cell in verification.cells)
    task_count = sum(cell.task_count for cell in verification.cells)
    exceptions = f", apart from {', '.join(varying_patterns)}" if varying_patterns else ""
    outcome = {"verified": "equal", "stale": "NOT equal", "inconclusive": "not all reproducible"}
    return (
        f"executed {len(verification.cells)} cells and {executed_count} of {task_count} tasks again: "
        f"{outcome[verification.outcome]}{exceptions}"
    )


def commit_decision(
    session: Session,
    checkpoint: StoredCheckpoint,
    name: str,
    changes: Sequence[AcceptedChange],
    evidence: str,
) -> EnvironmentAcceptance:
    """Commit the cells of `checkpoint` as a new run of `name`, with the decision."""
    acceptance = EnvironmentAcceptance(session.user, time.time(), tuple(changes), evidence)
    run, source = checkpoint.run, checkpoint.notebook
    if run.namespace:
        session.use_namespace(run.namespace)
    session.protect_checkpoint(run)
    # The location would make the user's kernel take `name` for that of another notebook.
    source = replace(source, acceptance=acceptance, location=source.location if run.name == name else b"")
    source_tree = build_tree(encode_record(source))
    tree = build_tree(encode_checkpoint(replace(checkpoint.manifest, source=source_tree.content)))
    session.store.put_trees([source_tree, tree])
    outcomes = tuple(("restored", "") if item[0] == "executed" else item for item in run.cell_outcomes)
    run_id = os.urandom(16).hex()
    session.store.run(session.commit(name, tree.content, run_id, outcomes, source.list_remarks()))
    return acceptance
