"""What a task that declares resources gets from a real worker, and what it means for its identity."""

import itertools
import json
import os
import subprocess
import sys

import pytest

import recell
from tests.execution.test_worker_resources import harness  # noqa: F401
from tests.support.cluster import RECELL_COMMAND
from tests.support.kernels import start_kernel
from tests.support.notebooks import Project

# ruff: noqa: F811


@pytest.mark.parametrize(
    "options",
    [
        *({"cpus": value} for value in (0, 1.5, "8", True)),
        *({"memory": value} for value in ("30", "much", -1, float("nan"))),
        *({"gpus": -1}, {"walltime": "2:00"}, {"resources": ["GPU"]}, {"resources": {"license": "1"}}),
    ],
)
def test_invalid_resources_are_refused_by_name(options):
    with pytest.raises(ValueError, match=f"^{next(iter(options))} must"):
        recell.task(abs, **options)


def test_tasks_get_their_threads_and_devices(harness):
    harness.environment["CUDA_VISIBLE_DEVICES"] = "4,6"
    harness.start_worker("--slots", "4")
    source = """
        import json

        def describe_process(index):
            start_time = time.time()
            np.ones((300, 300)) @ np.ones((300, 300))
            time.sleep(0.3)
            names = "$CUDA_VISIBLE_DEVICES $OMP_NUM_THREADS $OPENBLAS_NUM_THREADS"
            return subprocess.getoutput(f"echo {names}"), start_time, time.time()

        options = [{"gpus": 1}, {"gpus": 2, "cpus": 2}, {}]
        maps = [recell.task(describe_process, cache=False, **item).map(range(4)) for item in options]
        print(json.dumps([refs.result() for refs in maps]))
    """
    single, double, default = json.loads(harness.run_script(source))
    assert {text for text, *_ in single} <= {"4 1 1", "6 1 1"}
    assert ({text for text, *_ in double}, {text for text, *_ in default}) == ({"4,6 2 2"}, {"4,6 1 1"})
    for first, second in itertools.combinations(single + double, 2):
        if first[1] < second[2] and second[1] < first[2]:
            assert {first[0], second[0]} == {"4 1 1", "6 1 1"}


ALLOCATE = """
        @recell.task
        def allocate_memory(index, size):
            data = b"x" * (size << 20)
            time.sleep(1)
            return len(data) >> 20
"""


def test_task_may_use_more_than_an_equal_share_of_the_memory(harness):
    harness.start_worker("--slots", "8", "--memory", "600M")
    assert harness.run_script(f"{ALLOCATE}        print(allocate_memory.submit(0, 400).result())") == "400"


def test_tasks_that_run_out_of_memory_together_are_retried_with_more(harness, capfd):
    harness.start_worker("--slots", "3", "--memory", "600M")
    source = f"{ALLOCATE}        print(allocate_memory.map(range(3), size=350).result())"
    assert harness.run_script(source) == "[350, 350, 350]"
    assert "allocate_memory ran out of memory, and is tried again with more" in capfd.readouterr().err


def test_parent_and_nested_tasks_share_one_gpu(harness):
    harness.start_worker("--slots", "2", "--gpus", "1")
    source = """
        child = recell.task(lambda index: index + 1, gpus=1)
        parent = recell.task(lambda index: sum(child.map([index, index + 10]).result()), gpus=1)
        print(parent.map(range(3)).result())
    """
    assert harness.run_script(source) == "[12, 14, 16]"


def test_resources_are_no_part_of_an_identity(cluster, tmp_path):
    project = Project(tmp_path)

    def run_notebook(options):
        child = (
            f"import recell\n@recell.task({options})\ndef child(index):\n    COUNT('child')\n    return index"
        )
        parent = f"@recell.task({options})\ndef parent(index):\n    COUNT('parent')\n"
        parent += "    return child.submit(index).result()"
        return project.run([child, parent, "print(parent.submit(1).result())"])

    assert run_notebook("").counts == {"child": 1, "parent": 1}
    for options in ("cpus=1, memory='100M'", "memory='200M', walltime='1m'"):
        result = run_notebook(options)
        assert (result.texts[2], result.counts) == ("1\n", {})


def test_resources_of_a_method_or_an_argument_are_no_part_of_an_identity(cluster, tmp_path):
    project = Project(tmp_path)
    definitions = """
import recell
child = recell.task(lambda index: COUNT('child') and index, OPTIONS)
apply = recell.task(lambda item: COUNT('apply') and type(item).__name__)

class Model:
    @recell.task(OPTIONS)
    def fit(self, index):
        return COUNT('fit') and index
"""
    calls = """
items = [child, lambda: child.submit(1), Model(), [child, recell.put(2)]]
print(apply.map(items).result(), apply.submit(item=child).result(), Model().fit.submit(3).result())"""
    first = project.run([definitions.replace("OPTIONS", ""), calls])
    assert first.counts == {"apply": 5, "fit": 1}
    for options in ("memory='100M'", "memory='200M'"):
        result = project.run([definitions.replace("OPTIONS", options), calls])
        assert (result.texts, result.counts) == (first.texts, {})
    assert (
        project.run([definitions.replace("OPTIONS", "memory='200M', version='2'"), calls]).counts
        == first.counts
    )


def test_nested_task_has_its_newest_resources(harness):
    harness.start_worker("--slots", "3")
    source = """
        def read_thread_count(index):
            return subprocess.getoutput("echo $OMP_NUM_THREADS")

        parent = recell.task(lambda index: child.submit(index).result())
        apply = recell.task(lambda task, index: task.submit(index).result())
        for cpu_count in (2, 3):
            child = recell.task(read_thread_count, cpus=cpu_count)
            print(parent.submit(cpu_count).result())
            print(apply.submit(child, -cpu_count).result())
    """
    assert harness.run_script(source) == "2\n2\n3\n3"


def test_embedded_cluster_has_named_resources_and_refuses_a_larger_task_at_once(tmp_path):
    environment = {name: value for name, value in os.environ.items() if name != "RECELL_CLUSTER"}
    environment |= {
        "RECELL_HOME": str(tmp_path / "home"),
        "RECELL_WORKERS": "2",
        "RECELL_RESOURCES": "license=1",
    }
    (directory := tmp_path / "project").mkdir()
    try:
        with start_kernel(directory, environment) as kernel:
            source = "import recell\nrecell.task(abs, cpus=2, resources={'license': 1}).submit(-1).result()"
            assert kernel.execute_cell(source).text.strip() == "1"
            source = "recell.task(abs, cpus=3).submit(-2).result()"
            text = kernel.execute_cell(source, expected_status="error").reply["evalue"]
    finally:
        subprocess.run([*RECELL_COMMAND, "cluster", "down"], env=environment, check=True)
    assert "needs cpus=3. The largest workers have cpus=2. RECELL_WORKERS" in text


def test_task_that_the_kernel_kills_for_its_memory_is_retried_with_more(harness, capfd):
    """The worker reads the kernel's count from a file, which the task raises before it kills itself."""
    count_path = harness.directory / "signals" / "oom_kills"
    count_path.write_text("0")
    launcher = (
        "from recell.execution.worker import process_tree\n"
        f"process_tree.count_oom_kills = lambda: int(open({str(count_path)!r}).read())\n"
        "from recell.cli.main import main; main()"
    )
    worker = subprocess.Popen([sys.executable, "-c", launcher, "node", "--slots=2"], env=harness.environment)
    harness.stack.callback(worker.wait)
    harness.stack.callback(worker.kill)
    source = """
        def die_once():
            if open("signals/oom_kills").read() == "0":
                with open("signals/oom_kills", "w") as file:
                    file.write("1")
                os.kill(os.getpid(), 9)
            return "finished"

        print(recell.task(die_once).submit().result())
    """
    assert harness.run_script(source) == "finished"
    assert "die_once ran out of memory" in capfd.readouterr().err
