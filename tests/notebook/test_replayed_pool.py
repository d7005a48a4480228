"""A process pool that a replay rebuilds."""

import pytest

from tests.support.notebooks import Project

DEFINITIONS = """import multiprocessing
def double_value(value):
    return 2 * value
def create_pool():
    return multiprocessing.get_context("fork").Pool(1)"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the replay forks without unread variables")
def test_replayed_pool_finds_a_function_of_a_restored_cell(cluster, tmp_path):
    project = Project(tmp_path)
    cells = [DEFINITIONS, "pool = create_pool()"]
    project.run([*cells, "print(pool.apply_async(double_value, [1]).get(10))"])
    assert project.run([*cells, "print(pool.apply_async(double_value, [2]).get(10))"]).texts[2] == "4\n"
