"""Seeded differential tests of staging, replay and validation against the real file system."""

import os
import random
import shutil
from pathlib import Path

import msgspec
import pytest

from recell.tracing.files.digests import FileDigests
from recell.tracing.outputs.effects import discard_staged, install_effects, save_effects
from tests.support.traced_process import MemoryFileStore, read_tree

SEED_COUNT = int(os.environ.get("RECELL_TEST_FILE_SEEDS", 300))
DIRECTORIES = ["d", "e", "d/s"]
FILES = ["a", "b", "d/a", "d/b", "e/a", "d/s/a"]

# What these return or leave depends only on state that the tracer promises to observe.
OBSERVED_OPERATIONS = [
    "Path({file!r}).write_text({text!r})",
    "Path({file!r}).read_text()",
    "open({file!r}, 'x').close()",
    "os.path.exists({file!r})",
    "os.path.getsize({file!r})",
    "sorted(os.listdir({directory!r}))",
    "sorted(glob.glob({directory!r} + '/a*'))",
    "Path({file!r}).unlink(missing_ok=True)",
    "os.replace({file!r}, {other_file!r})",
    "shutil.copy2({file!r}, {other_file!r})",
    "os.makedirs({directory!r}, exist_ok=True)",
    "shutil.rmtree({directory!r})",
    "os.rmdir({directory!r})",
    "os.rename({directory!r}, {other_directory!r})",
]
OTHER_OPERATIONS = [
    "os.mkdir({directory!r})",
    "os.mkdir({file!r})",
    "os.unlink({file!r})",
    "os.unlink({directory!r})",
    "Path({directory!r}).write_text({text!r})",
    "os.rename({file!r}, {directory!r})",
    "sorted((root, sorted(names)) for root, _, names in os.walk('.'))",
]
PROGRAM = """
import glob, os, shutil
from pathlib import Path
result = []
for operation in {operations!r}:
    try:
        result.append(eval(operation))
    except OSError:
        result.append("failed")
"""


def generate_program(rng, templates):
    operations = [
        rng.choice(templates).format(
            file=rng.choice(FILES),
            other_file=rng.choice(FILES),
            directory=rng.choice(DIRECTORIES),
            other_directory=rng.choice(DIRECTORIES),
            text="x" * rng.randrange(5),
        )
        for _ in range(rng.randint(1, 10))
    ]
    return PROGRAM.format(operations=operations)


def generate_tree(rng):
    tree = dict.fromkeys(rng.choice([[], ["d"], ["d", "e"], DIRECTORIES, DIRECTORIES]))
    names = [name for name in FILES if os.path.dirname(name) in ("", *tree)]
    return tree | {name: name.encode() for name in names if rng.random() < 0.6}


def edit_tree(rng, tree):
    name = rng.choice([name for name in FILES if os.path.dirname(name) in ("", *tree)])
    if name in tree and rng.random() < 0.5:
        return {key: value for key, value in tree.items() if key != name}
    return tree | {name: b"edited content"}


def write_tree(directory: Path, tree):
    directory.mkdir(exist_ok=True)
    for path in directory.iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    for name, content in sorted(tree.items()):
        (directory / name).mkdir() if content is None else (directory / name).write_bytes(content)


@pytest.fixture
def run_reference(tmp_path, monkeypatch):
    def run_untraced(source, tree):
        write_tree(tmp_path / "reference", tree)
        monkeypatch.chdir(tmp_path / "reference")
        exec(source, namespace := {})
        return namespace["result"], read_tree(tmp_path / "reference")

    return run_untraced


def replay_writes(execution, directory, tree):
    store = MemoryFileStore()
    write_tree(directory, tree)
    view = msgspec.structs.replace(execution.view, directory=str(directory), working_directory=str(directory))
    install_effects(save_effects(execution.trace.writes, store), view, store, FileDigests())
    return read_tree(directory)


@pytest.mark.parametrize("stage_writes", [True, False])
def test_results_and_replayed_files_equal_an_untraced_run(
    process, directory, tmp_path, run_reference, stage_writes
):
    for seed in range(SEED_COUNT):
        rng = random.Random(seed)
        source, tree = generate_program(rng, OBSERVED_OPERATIONS + OTHER_OPERATIONS), generate_tree(rng)
        context = f"seed {seed}, tree {tree}: {source}"
        expected_result, expected_tree = run_reference(source, tree)
        write_tree(directory, tree)
        execution = process.execute(source, stage_writes)
        assert execution.result == expected_result, context
        if stage_writes:
            assert read_tree(directory) == tree, context
            assert not execution.trace.volatile_reasons, context
            assert not execution.describe_changes(), context
        if not execution.trace.volatile_reasons:
            assert replay_writes(execution, tmp_path / "replay", tree) == expected_tree, context
        discard_staged(execution.log)


@pytest.mark.parametrize("stage_writes", [True, False])
def test_a_trace_that_validates_after_an_edit_is_not_stale(
    process, directory, tmp_path, run_reference, stage_writes
):
    hit_count = 0
    for seed in range(SEED_COUNT):
        rng = random.Random(seed)
        source, tree = generate_program(rng, OBSERVED_OPERATIONS), generate_tree(rng)
        write_tree(directory, tree)
        execution = process.execute(source, stage_writes)
        edited_tree = edit_tree(rng, tree)
        write_tree(tmp_path / "replay", edited_tree)
        view = msgspec.structs.replace(
            execution.view, directory=str(tmp_path / "replay"), working_directory=str(tmp_path / "replay")
        )
        if not execution.trace.volatile_reasons and not execution.describe_changes(view):
            hit_count += 1
            replayed = (execution.result, replay_writes(execution, tmp_path / "replay", edited_tree))
            assert replayed == run_reference(source, edited_tree), (
                f"seed {seed}, {tree} -> {edited_tree}: {source}"
            )
        discard_staged(execution.log)
    assert hit_count > SEED_COUNT / 4
