"""The parallel comparison of stat signatures."""

import os
import sys

import pytest

from recell.formats.records import encode_record
from recell.formats.trace import Observation, ObservationKind
from recell.tracing.files import local_records
from recell.tracing.files.digests import FileDigests
from recell.tracing.files.states import get_signature
from recell.tracing.observations.validation import Validator
from recell.tracing.view import capture_view


@pytest.mark.parametrize("executable", [sys.executable, "/bin/false", "/absent"])
def test_subprocesses_report_exactly_the_touched_files(tmp_path, monkeypatch, executable):
    is_available = executable == sys.executable
    monkeypatch.setattr(sys, "executable", executable)
    paths = [tmp_path / f"é\n{index}" for index in range(600)]
    for path in paths:
        path.touch()
    observations = [
        Observation(ObservationKind.FILE, f"./{path.name}", b"digest", get_signature(os.stat(path)))
        for path in paths
    ]
    paths[3].write_text("changed")
    paths[300].unlink()
    paths[599].write_text("changed")

    frames, roots = list(encode_record(observations).frames), {".": str(tmp_path)}
    unproven = local_records.decode_unproven_observations(frames, roots, lambda: None)

    touched = [observations[3], observations[300], observations[599]]
    assert unproven == (touched if is_available else observations)
    assert Validator(capture_view(tmp_path), FileDigests()).find_changes(unproven) == touched
