"""Runs the script of each open bug, and expects the bug to show. README.md has the format."""

import os
from pathlib import Path

import pytest

from tests.support.scenarios.collection import (
    TEST_TIMEOUT,
    BugReproducedError,
    describe_unmet_requirement,
    read_directive,
    run_script,
)

DIRECTORY = Path(__file__).parent
SCRIPT_PATHS = {
    path.name: path
    for pattern in ("*/regressions/*.py", "known_bugs/scripts/*/*.py")
    for path in DIRECTORY.parent.glob(pattern)
}

pytestmark = [
    pytest.mark.skipif(
        "RECELL_TEST_KNOWN_BUGS" not in os.environ, reason="`.ci/run known-bugs` runs these scripts"
    ),
    pytest.mark.timeout(TEST_TIMEOUT),
    pytest.mark.full_environment,
]


def list_open_bugs():
    for path in sorted(DIRECTORY.glob("open/*.tsv")):
        for line in path.read_text().splitlines():
            command, effect, occurrence = line.split("\t")
            is_strict = {"always": True, "race": False}[occurrence]
            mark = pytest.mark.xfail(reason=effect, raises=BugReproducedError, strict=is_strict)
            yield pytest.param(command, marks=mark, id=f"{path.stem}:{command}")


@pytest.mark.parametrize("command", list(list_open_bugs()))
def test_known_bug(command, tmp_path):
    script_name, *arguments = command.split()
    requirements = read_directive(SCRIPT_PATHS[script_name].read_text(), "requires")
    for reason in filter(None, map(describe_unmet_requirement, requirements)):
        pytest.skip(reason)
    run_script(SCRIPT_PATHS[script_name], arguments, tmp_path / "output.log")
