"""A user's decision to keep the results that were saved with other versions of packages."""

import msgspec


class AcceptedChange(msgspec.Struct, frozen=True, order=True):
    """While the input `subject` of the ObservationKind `kind` has `state`, its `saved_states` hold too."""

    kind: int
    subject: str
    state: bytes
    saved_states: tuple[bytes, ...]
    description: str


class EnvironmentAcceptance(msgspec.Struct, frozen=True):
    """It applies to the runs of `user` under one notebook name. Without `changes`, it is a revocation.

    `evidence` is the outcome of the verification, as a phrase.
    """

    user: str
    accepted_at: float
    changes: tuple[AcceptedChange, ...] = ()
    evidence: str = ""

    def describe(self) -> str:
        if not self.changes:
            return f"{self.user} revoked the accepted environment"
        changes = ", ".join(item.description for item in self.changes)
        return f"{self.user} accepted {changes} ({self.evidence})"
