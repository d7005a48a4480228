"""A script's tasks follow its code, modules, arguments and working directory."""

import pytest

from tests.support.notebooks import Project

SCRIPT = """
import argparse, sys, recell
sys.path.insert(0, sys.argv[0].rpartition('/')[0])
import helpers

@recell.task
def scale(path):
    COUNT('scale')
    return helpers.parse(open(path).read()) * options.factor

if __name__ == '__main__':
    parser = argparse.ArgumentParser()
    parser.add_argument('factor', type=int)
    options = parser.parse_args()
    print(scale.submit('a.txt').result())
"""


def run_script(project, factor):
    output = project.run_python("scripts/scale.py", factor).stdout
    return int(output), project.take_counts()[1]["scale"]


def test_script_reruns_only_after_changes(cluster, tmp_path):
    project = Project(tmp_path)
    project.write_file("scripts/scale.py", SCRIPT)
    project.write_file("scripts/helpers.py", "parse = int")
    project.write_file("a.txt", "1")
    assert [run_script(project, factor) for factor in (2, 2, 3)] == [(2, 1), (2, 0), (3, 1)]
    colleague = project.copy_for_colleague()
    assert run_script(colleague, 3) == (3, 0)
    colleague.write_file("a.txt", "2")
    assert run_script(colleague, 3) == (6, 1)
    colleague.write_file("scripts/helpers.py", "def parse(text): return -int(text)")
    assert run_script(colleague, 3) == (-6, 1)
    assert run_script(project, 3) == (3, 0)


def test_task_has_the_globals_that_a_script_compiled_with(cluster, tmp_path):
    pytest.importorskip("numba")
    project = Project(tmp_path)
    project.write_file(
        "main.py",
        "import numba\nfactor = 2\nscale = numba.njit(lambda x: x * factor)\nscale(1)\nfactor = 7\n"
        "import recell\nprint(scale(3), recell.task(lambda: scale(3)).submit().result())",
    )
    assert project.run_python("main.py").stdout == "6 6\n"


SHARED_DEFINITION = '''
import math
from os import path
import recell

def get_root(number):
    """The docstring is no part of the identity."""
    return math.sqrt(number)

@recell.task
def describe_number(number):
    COUNT("describe_number")
    return [path.basename(f"a/{math.floor(item)}") for item in (number, get_root(number))]
'''
SHARED_CALL = "print(describe_number.submit(9).result())"


def test_notebook_reuses_a_task_that_calls_a_function_of_an_imported_module(cluster, tmp_path):
    project = Project(tmp_path)
    project.write_file("script.py", SHARED_DEFINITION + SHARED_CALL)
    assert project.run_python("script.py").stdout == "['9', '3']\n"
    assert project.take_counts()[1] == {"describe_number": 1}
    result = project.run([SHARED_DEFINITION, SHARED_CALL])
    assert (result.texts[-1], result.counts) == ("['9', '3']\n", {})
