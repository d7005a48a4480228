"""The parts that a session creates on first use."""

import contextlib

from recell.client import evaluator
from recell.client.session import Session


def test_overlapping_first_uses_share_one_evaluator(cluster, tmp_path, monkeypatch):
    create_evaluator, overlapping_results = evaluator.Evaluator, []

    def create_after_another_use(*arguments):
        monkeypatch.setattr(evaluator, "Evaluator", create_evaluator)
        overlapping_results.append(session.submitter.evaluator)
        return create_evaluator(*arguments)

    monkeypatch.setattr(evaluator, "Evaluator", create_after_another_use)
    with contextlib.closing(Session(cluster.config, str(tmp_path))) as session:
        assert session.submitter.evaluator is overlapping_results[0]
