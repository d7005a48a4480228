"""No process, directory or damaged input of one attempt reaches a later one or a saved result."""

import contextlib
import mmap
import textwrap
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from tests.support.cluster import run_cluster, wait_until
from tests.support.notebooks import Project

PRELUDE = "import os, subprocess, sys, time\nfrom pathlib import Path\nimport recell\n"


@pytest.fixture(scope="module")
def root_directory(tmp_path_factory):
    return tmp_path_factory.mktemp("lifetime")


@pytest.fixture(scope="module")
def single_slot_cluster(root_directory):
    with contextlib.ExitStack() as stack:
        with pytest.MonkeyPatch.context() as monkeypatch:
            monkeypatch.setenv("TMPDIR", str(root_directory))
            cluster = stack.enter_context(
                run_cluster(root_directory / "cluster", "--stores", 1, "--workers", 1)
            )
        yield cluster


@pytest.fixture
def project(single_slot_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("RECELL_CLUSTER", str(single_slot_cluster.cluster_file))
    return Project(tmp_path)


def run_script(project, source, *arguments):
    prelude = f"{PRELUDE}LOGS = Path({str(project.log_directory)!r})\n"
    path = project.write_file("script.py", prelude + textwrap.dedent(source))
    return project.run_python(path, *arguments).stdout.strip()


def test_task_enters_the_directory_that_replaced_a_renamed_one(project):
    source = """
        @recell.task
        def copy_input(label):
            Path("output").write_text(Path("input").read_text())

        copy_input.submit(sys.argv[1]).result()
    """
    project.write_file("input", "old")
    run_script(project, source, "first")
    archive = project.directory.rename(project.root / "archive")
    project.write_file("input", "new")
    run_script(project, source, "second")
    assert [(path / "output").read_text() for path in (archive, project.directory)] == ["old", "new"]


@pytest.mark.parametrize("ending", ["pass", "os._exit(1)", "time.sleep(600)"])
def test_detached_program_ends_with_its_attempt(project, ending):
    source = f"""
        @recell.task
        def start_program():
            command = f"(sleep 600; echo late > output) & echo $! >> {{LOGS}}/ids; touch {{LOGS}}/started"
            subprocess.run(command, shell=True, start_new_session=True)
            {ending}

        ref = start_program.submit()
        while not (LOGS / "started").exists():
            time.sleep(0.01)
        try:
            ref.cancel() if "sleep" in {ending!r} else ref.result()
        except recell.TaskError:
            pass
    """
    run_script(project, source)
    process_ids = list(map(int, (project.log_directory / "ids").read_text().split()))
    try:
        wait_until(lambda: not any(map(psutil.pid_exists, process_ids)))
    finally:
        for process in map(psutil.Process, filter(psutil.pid_exists, process_ids)):
            for survivor in [process, *process.children()]:
                survivor.kill()


def test_program_that_outlives_the_function_writes_within_the_attempt(project):
    command = "sleep 0.3; echo row >> summary"
    definition = f"@recell.task\ndef write_summary():\n    subprocess.Popen({command!r}, shell=True)"
    project.run([PRELUDE + definition, "write_summary.submit().result(); Path('summary').read_text()"])
    project.run_command("verify", project.notebook_path, "--name", project.name, exit_code=None)
    assert (project.directory / "summary").read_text() == "row\n"


@pytest.mark.parametrize(("ending", "exit_code"), [("sys.exit(3)", 3), ("raise KeyError", 1), ("return", 0)])
def test_forked_child_exits_when_it_leaves_the_function(project, ending, exit_code):
    source = f"""
        @recell.task
        def fork_child(index):
            if index % 10 == 5:
                if not (process_id := os.fork()):
                    {ending}
                assert os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1]) == {exit_code}
            return index

        print(fork_child.map(range(40)).result(60) == list(range(40)))
    """
    assert run_script(project, source) == "True"


def test_received_directory_has_only_its_members(project):
    source = """
        @recell.task
        def add_entry(directory):
            try:
                Path(directory, "from-task").touch()
            except OSError as error:
                return directory, error.strerror
            return directory, ""

        @recell.task
        def list_entries(directory):
            return os.listdir(directory)

        directory, message = add_entry.submit(recell.File("data")).result()
        Path(directory, "from-script").touch()
        copy = recell.task(lambda value: value).submit(directory).result()
        print(message, list_entries.submit(directory).result(), os.listdir(copy))
    """
    project.write_file("data/member", "1")
    assert run_script(project, source) == "Read-only file system ['member'] ['member']"


def test_result_is_discarded_if_a_mapped_input_was_damaged_without_a_trace(project, root_directory):
    source = """
        import numpy

        @recell.task
        def sum_array(array):
            (LOGS / "started").touch()
            while not (LOGS / "damaged").exists():
                time.sleep(0.01)
            return int(array.sum())

        ref = recell.task(lambda: numpy.ones(4_000_000, "uint8")).submit()
        print(sum_array.submit(ref).result() if sys.argv[1:] else ref.result().size)
    """
    run_script(project, source)
    (path,) = root_directory.rglob("*.recell-content")
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping, ThreadPoolExecutor(1) as executor:
        mapping[2_500_000] = 1  # Later writes to this dirty page do not change the file's times.
        total = executor.submit(run_script, project, source, "sum")
        wait_until((project.log_directory / "started").exists, background=total)
        mapping[2_500_000] = 101
        (project.log_directory / "damaged").touch()
        assert total.result() == "4000000"
