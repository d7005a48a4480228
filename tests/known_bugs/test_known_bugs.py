"""Runs the script of each open bug, and expects the bug to show. README.md has the format."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).parent
SCRIPT_TIMEOUT = 900
BUG_STATUS = 1

pytestmark = [
    pytest.mark.skipif(
        "RECELL_TEST_KNOWN_BUGS" not in os.environ, reason="`.ci/run known-bugs` runs these scripts"
    ),
    pytest.mark.timeout(SCRIPT_TIMEOUT + 120),
]


class BugReproducedError(Exception):
    """The script reached its comparison, and the outcome was wrong. No other failure is expected."""


def list_open_bugs():
    for path in sorted(DIRECTORY.glob("open/*.tsv")):
        for line in path.read_text().splitlines():
            command, effect, occurrence = line.split("\t")
            is_strict = {"always": True, "race": False}[occurrence]
            mark = pytest.mark.xfail(reason=effect, raises=BugReproducedError, strict=is_strict)
            yield pytest.param(command, marks=mark, id=f"{path.stem}:{command}")


def list_fixed_bugs():
    for path in sorted(DIRECTORY.glob("fixed*.txt")):
        for command in path.read_text().splitlines():
            yield pytest.param(command, id=f"{path.stem.upper()}:{command}")


@pytest.mark.parametrize("command", [*list_open_bugs(), *list_fixed_bugs()])
def test_known_bug(command, tmp_path):
    script, *arguments = command.split()
    environment = {
        **os.environ,
        "PATH": os.pathsep.join([str(Path(sys.executable).parent), os.environ["PATH"]]),
        "AWS_EC2_METADATA_DISABLED": "true",
    }
    # SIGINT lets the script stop its cluster. A pipe would stay open in the daemons that the script starts.
    timeout_command = ["timeout", "--signal=INT", "--kill-after=60", str(SCRIPT_TIMEOUT)]
    log_path = tmp_path / "output.log"
    with log_path.open("w") as log:
        status = subprocess.call(
            [*timeout_command, sys.executable, "-B", DIRECTORY / "scripts" / script, *arguments],
            cwd=tmp_path,
            env=environment,
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=subprocess.STDOUT,
        )
    output = log_path.read_text(errors="replace")
    outcomes = [line for line in output.splitlines() if line.startswith("actual")]
    if outcomes and status == BUG_STATUS:
        raise BugReproducedError(outcomes[-1])
    assert outcomes and status == 0, f"The set-up of {command} failed with status {status}:\n{output}"
