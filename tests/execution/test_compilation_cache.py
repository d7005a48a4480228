"""Task processes that end after each task share numba's compilations, but never one with other constants."""

import pytest

from tests.support.notebooks import Project
from tests.support.serialization import run_script

pytestmark = pytest.mark.optional_libraries

SCRIPT = """
import os, numba, numpy, recell

@numba.njit
def scale(value):
    return value * FACTOR * numpy.e

@recell.task
def compute(index):
    os.environ["ENDS_PROCESS"] = "1"
    if index % 4 == 3:
        numpy.e = 100.0
    return round(scale(1.0)), type(scale.overloads[scale.signatures[0]].type_annotation) is str

for FACTOR in (1, 2):
    values, were_loaded = zip(*compute.map(range(12)).result())
    print(*values[:4], values == values[:4] * 3, any(were_loaded))
"""


def test_compilation_is_shared_only_between_equal_processes(cluster, tmp_path):
    pytest.importorskip("numba")
    assert run_script(Project(tmp_path), SCRIPT) == "3 3 3 100 True True\n5 5 5 200 True True\n"


OBJECT_MODE_SCRIPT = """
import numba, recell
from numba import objmode as interpreter

calls = []
def record_call(): calls.append(0)

@numba.njit
def run_model():
    with interpreter():
        record_call()

@recell.task
def count_calls(index):
    run_model()
    return len(calls)

print(*count_calls.map(range(6)).result())
"""


def test_compilation_with_an_object_mode_block_is_not_shared(cluster, tmp_path):
    pytest.importorskip("numba")
    assert run_script(Project(tmp_path), OBJECT_MODE_SCRIPT) == "1 1 1 1 1 1\n"


GUFUNC_SCRIPT = """
import os, numbagg, numpy, recell

@recell.task
def sum_groups(index):
    os.environ["ENDS_PROCESS"] = "1"
    return numbagg.group_nansum(numpy.full(4, float(index)), numpy.array([0, 0, 1, 1]))[0]

print(*(sum_groups.submit(index).result() for index in range(4)))
"""


def test_gufunc_loads_in_a_process_that_has_compiled_nothing(cluster, tmp_path):
    pytest.importorskip("numbagg")
    assert run_script(Project(tmp_path), GUFUNC_SCRIPT) == "0.0 2.0 4.0 6.0\n"
