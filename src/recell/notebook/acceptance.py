"""Finding the environment that the user has accepted for a notebook.

Each checkpoint of a run that had a decision repeats it. Saved work always records the versions that it ran
with, so the decision changes only what this user's lookups take for unchanged.
"""

import contextlib
from collections.abc import Iterable

from msgspec.structs import replace

from recell.client.session import Session
from recell.formats.acceptance import EnvironmentAcceptance
from recell.formats.errors import ContentMissingError
from recell.notebook.checkpoints import StoredCheckpoint
from recell.tracing.environment.accepted_changes import select_current_changes
from recell.tracing.scope import suspend_tracing


def select_acceptance(
    session: Session, checkpoints: Iterable[StoredCheckpoint]
) -> EnvironmentAcceptance | None:
    """Return the user's last decision among `checkpoints`, for the packages that are still as accepted.

    That of an imported checkpoint is its author's, whatever the two accounts are named.
    """
    decisions = []
    for checkpoint in checkpoints:
        if checkpoint.run.remarks and checkpoint.run.run_id != checkpoint.run.namespace:
            with contextlib.suppress(ContentMissingError):
                if (decision := checkpoint.notebook.acceptance) and decision.user == session.user:
                    decisions.append(decision)
    if not decisions:
        return None
    decision = max(decisions, key=lambda item: item.accepted_at)
    with suspend_tracing():
        changes = select_current_changes(decision.changes, session.file_view.get_last_view())
    return replace(decision, changes=changes) if changes else None


def find_acceptance(session: Session, name: str) -> EnvironmentAcceptance | None:
    """As `select_acceptance`, for all runs of `name`.

    The last one lacks the decision if it is another user's, or that of a kernel that started before it.
    """
    runs = session.store.run(session.catalog.get_log(name))
    return select_acceptance(session, (StoredCheckpoint(session.store, run) for run in runs))
