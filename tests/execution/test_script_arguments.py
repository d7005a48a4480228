"""Tasks get the client's `sys.argv[1:]`, and depend on it only if they read it."""

import pytest

from tests.support.notebooks import Project

DEFINITIONS = """
import argparse, os, sys, recell
@recell.task
def get_threshold():
    parser = argparse.ArgumentParser()
    parser.add_argument("--threshold", default="default")
    return parser.parse_args().threshold
"""
CALLS = """
print(get_threshold.submit().result(), recell.task(lambda: get_threshold.submit().result()).submit().result())
print(len(recell.task(lambda: sys.argv).submit().result()))
print(recell.task(lambda: sys.argv and sys.argv[0] and os.urandom(8).hex()).submit().result())
"""


def test_task_reads_the_arguments_of_its_script(cluster, tmp_path):
    project = Project(tmp_path)
    path = project.write_file("script.py", DEFINITIONS + CALLS)
    *values, sample = project.run_python(path).stdout.split()
    assert values == ["default", "default", "1"]
    for value in ("30", "35"):
        assert project.run_python(path, "--threshold", value).stdout.split() == [value, value, "3", sample]


def test_task_reads_the_arguments_that_a_cell_assigned(cluster, tmp_path):
    project, call = Project(tmp_path), "print(get_threshold.submit().result())"
    for value in ("30", "35"):
        result = project.run([DEFINITIONS, call, f"sys.argv = ['', '--threshold', '{value}']", call])
        assert (result.texts[1], result.texts[3]) == ("default\n", f"{value}\n")
    assert result.executed == [3, 4]


def test_cell_whose_task_reads_assigned_arguments_is_restored(cluster, tmp_path):
    project, call = Project(tmp_path), "value = get_threshold.submit().result()"
    cells = [DEFINITIONS, "sys.argv = ['', '--threshold', '30']", call]
    project.run([*cells, "pass"])
    result = project.run([*cells, "print(value)"])
    assert (result.texts[-1], result.executed) == ("30\n", [4])


POOL_SCRIPT = """
import multiprocessing, os, joblib, recell
@recell.task
def evaluate_in_child(expression):
    if METHOD == "loky":
        return joblib.Parallel(2)([joblib.delayed(eval)(expression)])[0], os.urandom(8).hex()
    with multiprocessing.get_context(METHOD).Pool(1) as pool:
        return pool.apply(eval, [expression]), os.urandom(8).hex()
(_, token), (argument, _) = evaluate_in_child.map(["0", "__import__('sys').argv[1]"]).result()
print(token, argument)
"""


@pytest.mark.parametrize("method", ["loky", "spawn"])
def test_pool_depends_on_the_arguments_only_if_its_process_reads_them(cluster, tmp_path, method):
    project = Project(tmp_path)
    path = project.write_file("script.py", POOL_SCRIPT.replace("METHOD", repr(method)))
    token, argument = project.run_python(path, "30").stdout.split()
    assert argument == "30"
    assert project.run_python(path, "35").stdout.split() == [token, "35"]


def test_spawned_child_submits_a_task_of_its_main_module(create_cluster, tmp_path, request, monkeypatch):
    # A worker that has preloaded `multiprocessing` for an earlier test has a module `__mp_main__`.
    monkeypatch.setenv("RECELL_CLUSTER", str(create_cluster(stores=1, workers=1).cluster_file))
    project = Project(tmp_path)
    source = """import multiprocessing, recell
def multiply(value, factor):
    return factor * value
@recell.task
def double(value):
    return COUNT("") and multiply(value, 2)
def submit_task(value):
    print(double.submit(value).result(), flush=True)
if __name__ == "__main__":
    submit_task(1)
    process = multiprocessing.get_context("spawn").Process(target=submit_task, args=[2])
    process.start()
    process.join()"""
    process = project.run_python(project.write_file("script.py", source))
    assert process.stdout.startswith("2\n")
    assert process.stdout == "2\n4\n" or "No module named '__mp_main__'" in process.stderr
    request.applymarker(
        pytest.mark.xfail(strict=True, reason="the worker imports `multiply` from __mp_main__")
    )
    assert process.stdout == "2\n4\n", process.stderr
