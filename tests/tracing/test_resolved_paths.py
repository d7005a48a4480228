"""A resolved path depends on the links that lead to it, and only with `strict` on its existence."""

import subprocess

import pytest


@pytest.mark.parametrize("stage_writes", [False, True], ids=["cell", "task"])
@pytest.mark.parametrize(
    ("setup", "source", "change", "is_input"),
    [
        ("", "Path('out/a').resolve()", "mkdir -p out/a", False),
        ("ln -s target out", "Path('out/a').resolve()", "mkdir -p target/a", False),
        ("", "Path('out').resolve().exists()", "mkdir out", True),
        ("", "Path('out/a').resolve()", "ln -s other out", True),
        ("ln -s target out", "Path('out').resolve()", "ln -s other target", True),
        ("mkdir a; ln -s a out", "Path('out').resolve()", "mv a b; ln -s b a", True),
        ("ln -s ./out out", "os.path.realpath('out')", "rm out", True),
        ("touch out", "Path('out').resolve(strict=True)", "rm out", True),
    ],
)
def test_inputs_of_a_resolved_path(process, directory, stage_writes, setup, source, change, is_input):
    subprocess.run(setup, shell=True, check=True, cwd=directory)
    execution = process.execute(source, stage_writes)
    assert execution.describe_changes() == []
    subprocess.run(change, shell=True, check=True, cwd=directory)
    assert bool(execution.describe_changes()) == is_input
