"""Tasks adopt what a script assigns in an installed library."""

from tests.support.notebooks import Project

LIBRARY = """
offset, factors, _cache = 0, {}, {}
def scale(value): return value
def set_offset(value):
    global offset
    offset = value
def convert(value): return _cache.setdefault(value, scale(value * factors.get("km", 1)) + offset)
"""
SCRIPT = """
import sys, units, recell
units.set_offset(int(sys.argv[1]))
import numpy
units.factors["km"] = 1000
units.scale = lambda value: -value
units.convert(int(sys.argv[2]))
print(recell.task(lambda: COUNT("") and units.convert(1)).submit().result())
"""


def test_task_depends_on_the_settings_of_a_script_but_not_on_caches(tmp_path, create_cluster, monkeypatch):
    project = Project(tmp_path)
    monkeypatch.setenv("PYTHONPATH", str(project.write_file("site-packages/units.py", LIBRARY).parent))
    monkeypatch.setenv("RECELL_CLUSTER", str(create_cluster(stores=1, workers=1).cluster_file))
    path = project.write_file("script.py", SCRIPT)
    for offset, cached_value, task_count in [(1, 5, 1), (2, 5, 1), (2, 6, 0)]:
        assert project.run_python(path, offset, cached_value).stdout == f"{offset - 1000}\n"
        assert project.take_counts()[1].total() == task_count
