"""Seeded differential tests of repeated runs and interrupted publications against plain Python."""

import errno
import itertools
import os
import random
import shutil
import signal
import sys
import textwrap

import pytest

from recell.tracing.files.digests import FileDigests
from recell.tracing.outputs.effects import discard_staged, install_effects, save_effects
from tests.support.notebooks import Project
from tests.support.traced_process import MemoryFileStore, TracedProcess

FIRST_SEED = int(os.environ.get("RECELL_TEST_FIRST_SEED", 0))
PROGRAM_COUNT = 40
RUN_COUNT = 5
FULL_TREE_SEED = 3  # With it, `create_files` omits no file.
FILES = ["a", "b", "d/a", "d/b", "e/a"]
TREES = ["d/s", "e/s", "t"]
IMPORTS = "import os, shutil, subprocess\nfrom pathlib import Path\n"
MOVES = [
    "os.replace({file!r}, {other_file!r})",
    "os.replace({file!r}, {other_file!r})",
    "shutil.copy({file!r}, {other_file!r})",
    "Path({file!r}).write_text({text!r})",
    "os.remove({file!r})",
    "os.rename({tree!r}, {other_tree!r})",
    "os.makedirs({tree!r}, exist_ok=True) or shutil.move({file!r}, {tree!r} + '/a')",
    "shutil.rmtree({tree!r})",
]
OPERATIONS = [
    *MOVES,
    "Path({file!r}).read_text()",
    "Path({file!r}).write_text(Path({other_file!r}).read_text() + {text!r})",
    "Path({file!r}).exists() or Path({file!r}).write_text({text!r})",
    "Path({file!r}).touch()",
    "open({file!r}, 'x').close()",
    "open({file!r}, 'a').write({text!r})",
    "open({file!r}, 'r+').write({text!r})",
    "os.truncate({file!r}, 1)",
    "os.symlink(os.path.relpath({other_file!r}, os.path.dirname({file!r})), {file!r})",
    "os.mkdir({tree!r})",
    "sorted(os.listdir(os.path.dirname({file!r})))",
    "subprocess.run(['mv', {file!r}, {tree!r} + '/'], capture_output=True).returncode",
]


def generate_body(rng, templates, root):
    """Return statements that leave the outcome of each operation in `result`."""
    lines = ["result = []"]
    for _ in range(rng.randint(1, 6)):
        file, other_file = (f"{root}/{name}" for name in rng.sample(FILES, 2))
        tree, other_tree = (f"{root}/{name}" for name in rng.sample(TREES, 2))
        operation = rng.choice(templates).format(
            file=file, other_file=other_file, tree=tree, other_tree=other_tree, text=f"w{rng.randrange(99)}"
        )
        lines += [f"try: result.append({operation})", "except OSError: result.append('failed')"]
    return "\n".join(lines)


def create_files(rng, root):
    shutil.rmtree(root, ignore_errors=True)
    for name in ("d/s", "e"):
        (root / name).mkdir(parents=True)
    for name in [*FILES, "d/s/a"]:
        if rng.random() < 0.8:
            (root / name).write_text(f"original {name}")


def edit_files(rng, root):
    """Add, replace, link or delete a file, as a user might between two runs."""
    path = root / rng.choice([*FILES, "d/new", "d/s/new"])
    if not path.parent.is_dir():
        return
    path.unlink(missing_ok=True)
    match rng.choice(["write", "write", "link", "delete"]):
        case "write":
            path.write_text(f"edit {rng.randrange(99)}")
        case "link":
            (root / "target").write_text("target")
            path.symlink_to(os.path.relpath(root / "target", path.parent))


def read_entries(root):
    return {
        str(path.relative_to(root)): f"-> {os.readlink(path)}"
        if path.is_symlink()
        else path.is_file() and path.read_text()
        for path in root.rglob("*")
    }


@pytest.mark.parametrize("is_task", [False, True], ids=["cell", "task"])
def test_repeated_runs_equal_plain_python(cluster, tmp_path, monkeypatch, is_task):
    project, plain_directory = Project(tmp_path), tmp_path / "plain"
    plain_directory.mkdir()
    monkeypatch.chdir(plain_directory)
    seeds = range(FIRST_SEED, FIRST_SEED + PROGRAM_COUNT)
    bodies = {seed: generate_body(random.Random(seed), OPERATIONS, str(seed)) for seed in seeds}
    call = "recell.task(run_{0}).submit().result()" if is_task else "run_{0}()"
    cells = [
        f"def run_{seed}():\n{textwrap.indent(body, '    ')}\n    return result\nprint({call.format(seed)})"
        for seed, body in bodies.items()
    ]
    restored_count = 0
    for run_index in range(RUN_COUNT):
        for seed, directory in itertools.product(seeds, (project.directory, plain_directory)):
            if run_index in (0, 2, 3):  # The results of the first run are candidates again.
                create_files(random.Random(seed), directory / str(seed))
            if run_index >= 3:
                edit_files(random.Random(f"{seed} {run_index}"), directory / str(seed))
        run = project.run([IMPORTS + "import recell", *cells])
        restored_count += run.statuses.count("restored")
        for (seed, body), text in zip(bodies.items(), run.texts[1:], strict=True):
            exec(IMPORTS + body, namespace := {})
            expected = f"{namespace['result']}\n", read_entries(plain_directory / str(seed))
            actual = text, read_entries(project.directory / str(seed))
            assert actual == expected, f"seed {seed}, run {run_index}:\n{body}"
    assert restored_count > PROGRAM_COUNT / 2


def publish_until_step(effects, view, store, step_count, fault):
    """Publish in a child process that meets `fault` before a change. Return whether it had finished."""
    if not (process_id := os.fork()):
        steps = itertools.count()

        def inject_fault(event, arguments):
            is_write = event == "open" and arguments[2] & os.O_ACCMODE
            is_change = is_write or event in ("os.rename", "os.remove", "os.rmdir", "os.mkdir")
            if is_change and next(steps) == step_count:
                if fault == "kill":
                    os.kill(os.getpid(), signal.SIGKILL)
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

        try:
            sys.addaudithook(inject_fault)
            install_effects(effects, view, store, FileDigests(), submission_time=2.0**40)
            os._exit(next(steps) > step_count)
        finally:
            os._exit(1)
    return os.waitpid(process_id, 0)[1] == 0


def list_contents(*roots):
    paths = (path for root in roots for path in root.rglob("*"))
    return {path.read_text() for path in paths if path.is_file() and ".recell-partial" not in str(path)}


@pytest.mark.filterwarnings("ignore:This process.*is multi-threaded")
@pytest.mark.parametrize("fault", ["kill", "full disk"])
def test_interrupted_publication_keeps_every_file_that_plain_python_keeps(tmp_path, monkeypatch, fault):
    directory, plain_directory, home = (tmp_path / name for name in ("project", "plain", "home"))
    bodies = [generate_body(random.Random(FIRST_SEED + seed), MOVES, "root") for seed in range(60)]
    bodies += [
        "os.rename('root/b', 'root/c'); os.rename('root/a', 'root/b'); Path('root/a').write_text('new')",
        "os.rename('root/a', 'root/c'); os.rename('root/b', 'root/a'); os.rename('root/c', 'root/b')",
        "os.rename('root/a', 'root/c'); os.mkdir('root/a'); os.rename('root/c', 'root/a/a')",
    ]
    for path in (directory, plain_directory):
        path.mkdir()
    monkeypatch.chdir(plain_directory)
    with TracedProcess(directory, RECELL_HOME=str(home)) as process:
        for body in bodies:
            for root in (directory, plain_directory):
                create_files(random.Random(FULL_TREE_SEED), root / "root")
            originals = list_contents(directory)
            assert len(originals) == 6
            exec(IMPORTS + body, {})
            execution, store = process.execute(body, stage_writes=True), MemoryFileStore()
            effects = save_effects(execution.trace.writes, store)
            discard_staged(execution.log)
            for step_count in itertools.count():
                create_files(random.Random(FULL_TREE_SEED), directory / "root")
                shutil.rmtree(home, ignore_errors=True)
                is_finished = publish_until_step(effects, execution.view, store, step_count, fault)
                contents = list_contents(directory, home)
                assert originals & list_contents(plain_directory) <= contents, f"step {step_count}:\n{body}"
                assert list_contents(directory) <= originals | list_contents(plain_directory), body
                if is_finished:
                    break
                assert step_count < 100, body
            assert read_entries(directory) == read_entries(plain_directory), body
