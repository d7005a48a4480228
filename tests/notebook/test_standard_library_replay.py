"""Replays of cells that call a setter of the standard library."""

import pytest

from tests.support.notebooks import Project


@pytest.mark.parametrize(
    "cells",
    [
        ["import logging\nlogging.captureWarnings(True)"],
        ["import logging", "logging.captureWarnings(True)"],
        ["from logging import captureWarnings\ncaptureWarnings(True)"],
        ["import os, time\nos.environ['TZ'] = 'JST-9'\ntime.tzset()"],
    ],
)
def test_edit_below_a_setter_call_executes_only_the_edited_cell(cluster, tmp_path, cells):
    project = Project(tmp_path)
    project.run([*cells, "print(1)"])
    report = project.run([*cells, "print(2)"]).process.stderr
    assert ": 1 executed," in report and "cannot be replayed" not in report
