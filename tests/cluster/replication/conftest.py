import pytest

from recell.cluster.replication.backfill import Backfill
from recell.formats.errors import ClusterUnavailableError


@pytest.fixture
def stalled_backfill(monkeypatch):
    """Keeps every partition in recovery, as a large one would be."""

    async def refuse_recovery(self, *arguments):
        raise ClusterUnavailableError("stalled by the test")

    monkeypatch.setattr(Backfill, "_recover_partition", refuse_recovery)
