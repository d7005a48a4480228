"""The tutorial's commands succeed and print what the page shows."""

import os
import re
import subprocess
import sysconfig
from pathlib import Path

from tests.support.cluster import LocalCluster

REPOSITORY = Path(__file__).parents[2]
STEP_SEPARATOR = "--- end of step ---"
# A block of commands, then optionally a block with excerpts of their output.
STEP_PATTERN = re.compile(r"^```sh\n(.*?)^```\n(?:\n```text\n(.*?)^```)?", re.MULTILINE | re.DOTALL)


def mask_times_and_digests(text: str) -> str:
    return re.sub(r"\b(\d+ min )?[\d.]+ s\b|\S+ core-seconds|\b[0-9a-f]{12}\b", "*", text)


def run_steps(commands: list[str], temporary_directory: Path) -> list[str]:
    """Run each block of `commands` in one shell, and return the output of each."""
    search_path = os.pathsep.join([sysconfig.get_path("scripts"), os.environ["PATH"]])
    try:
        result = subprocess.run(
            ["bash", "-euc", f"echo '{STEP_SEPARATOR}'\n".join(commands)],
            cwd=REPOSITORY,
            env={**os.environ, "PATH": search_path, "TMPDIR": str(temporary_directory)},
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            encoding="utf-8",
        )
    finally:
        for cluster_file in temporary_directory.glob("*/*/cluster.toml"):
            LocalCluster(cluster_file.parent).destroy()
    assert result.returncode == 0, result.stdout
    return result.stdout.split(STEP_SEPARATOR)


def test_tutorial_commands_print_the_documented_output(tmp_path: Path) -> None:
    page = (REPOSITORY / "docs/tutorial.md").read_text(encoding="utf-8")
    steps = STEP_PATTERN.findall(page)
    assert sum(bool(expected) for _, expected in steps) == page.count("```text") > 0

    outputs = run_steps([commands for commands, _ in steps], tmp_path)

    for (commands, expected), output in zip(steps, outputs, strict=True):
        for excerpt in mask_times_and_digests(expected).split("...\n"):
            assert excerpt in mask_times_and_digests(output), f"{commands}printed:\n{output}"
