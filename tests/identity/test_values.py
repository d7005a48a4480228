"""The identity of task arguments.

One script submits the first value of each pair. Another, with a different hash seed and directory, submits
the second. Each compares every result with a local call.
"""

import json

import numpy as np
import pytest
import xarray as xr

from tests.support.notebooks import Project
from tests.support.serialization import run_script

pytestmark = pytest.mark.usefixtures("cluster")

DIFFERENT_PAIRS = {
    "set_under_other_hash_seed": ("set('abcdefgh')", "set('abcdefgh')"),
    "s16_one_item_of_large_array": ("np.zeros(10**6)", "np.eye(1, 10**6, 654321)[0]"),
    "s17_equal_repr": ("pd.Series(np.zeros(99))", "pd.Series(np.eye(99)[50])"),
    "s18_shape": ("np.zeros((2, 3))", "np.zeros((3, 2))"),
    "s18_dtype": ("np.zeros(2, 'i8')", "np.zeros(2, 'f8')"),
    "s19_column_name": ("pd.DataFrame({'a': [1]})", "pd.DataFrame({'b': [1]})"),
    "s19_block_layout": ("pd.DataFrame({'a': [1], 'b': [2]})", "pd.DataFrame({'a': [1]}).assign(b=2)"),
    "s19_coordinate": ("xr.DataArray([1], {'x': [1]})", "xr.DataArray([1], {'x': [2]})"),
    "s20_number_and_string": ("1", "'1'"),
    "s20_container_type": ("[1, 2]", "(1, 2)"),
    "s20_item_boundary": ("['ab', 'c']", "['a', 'bc']"),
    "s21_timestamp": ("pd.Timestamp(1)", "pd.Timestamp(2)"),
    "s22_deep_item": ("nest(1)", "nest(2)"),
    "s25_memory_map_slice": ("np.load('a.npy', 'r')[:2]", "np.load('a.npy', 'r')[2:]"),
    "s27_swapped_files": ("[open_file('a.nc'), open_file('b.nc')]", "[open_file('b.nc'), open_file('a.nc')]"),
    "s28_dict_order": ("{'a': 1, 'b': 2}", "{'b': 2, 'a': 1}"),
    "s29_mask": ("np.ma.array([1, 2], mask=[0, 1])", "np.ma.array([1, 2], mask=[1, 0])"),
    "s29_fill_value": ("np.ma.array([1], fill_value=1)", "np.ma.array([1], fill_value=2)"),
    "s29_unit": ("xr.DataArray(1, attrs={'units': 'K'})", "xr.DataArray(1, attrs={'units': 'C'})"),
    "s29_calendar": ("cftime.datetime(1, 1, 1, calendar='noleap')", "cftime.datetime(1, 1, 1)"),
    "s29_sign_of_zero": ("0.0", "-0.0"),
}
EQUAL_PAIRS = {
    "m7_set_order": ("set(range(8))", "set(range(7, -1, -1))"),
    "m8_field_order": ("Station({'z': 1, 'a': 2}, 3)", "Station(a=3, z={'z': 1, 'a': 2})"),
    "m9_string_identity": ("['ab', 'ab']", "['ab', ''.join('ab')]"),
    "m10_restored_value": ("xr.load_dataset('a.nc')", "recell.put(xr.load_dataset('a.nc')).result()"),
    "m12_empty_attributes": ("xr.Variable((), 1)", "use(xr.Variable((), 1), 'attrs')"),
    "m13_registered_identity": ("Tokenizer('a')", "use(Tokenizer('a'), 'tokens')"),
    "m14_pattern": ("re.compile('a+')", "re.purge() or re.compile('a+')"),
    "m15_sparse_array": ("csr_array(np.eye(2))", "use(csr_array(np.eye(2)), 'has_canonical_format')"),
    "m16_lazy_dataset": ("open_file('a.nc')", "open_file('a.nc')"),
}
SCRIPT = """
import dataclasses, functools, json, re
import cftime, numpy as np, pandas as pd, recell, xarray as xr
from scipy.sparse import csr_array

open_file = xr.open_dataset

@dataclasses.dataclass
class Station:
    z: dict
    a: int

@dataclasses.dataclass
class Tokenizer:
    text: str
    @functools.cached_property
    def tokens(self):
        return (token for token in self.text)

recell.register_serializer(Tokenizer, lambda value: (Tokenizer, (value.text,)))

def nest(value):
    return functools.reduce(lambda inner, _: [inner], range(400), value)

def use(value, attribute):
    getattr(value, attribute)
    return value

def describe(value):
    if isinstance(value, xr.Dataset):
        return repr(value.t.values)
    if isinstance(value, np.ndarray | pd.Series) and not np.ma.isMA(value):
        return repr((value.shape, value.dtype, float(value.sum())))
    if isinstance(value, list) and len(value) > 1:
        return repr(list(map(describe, value)))
    return repr(sorted(value) if isinstance(value, set) else value)

@recell.task
def describe_remotely(label, value):
    COUNT(label)
    return describe(value)

for label, source in json.loads(open("sources.json").read()).items():
    value = eval(source)
    assert describe_remotely.submit(label, value).result() == describe(value), label
"""


def count_executions(tmp_path, pairs):
    """Return the number of executions by label."""
    project = Project(tmp_path)
    np.save(project.directory / "a.npy", np.arange(4))
    for name, value in (("a.nc", 1), ("b.nc", 2)):
        xr.Dataset({"t": ("x", [value])}).to_netcdf(project.directory / name)
    for index, user in enumerate([project, project.copy_for_colleague()]):
        user.environment["PYTHONHASHSEED"] = str(index + 1)
        user.write_file("sources.json", json.dumps({label: pair[index] for label, pair in pairs.items()}))
        run_script(user, SCRIPT)
    return project.take_counts()[1]


def test_different_arguments_rerun(tmp_path):
    assert count_executions(tmp_path, DIFFERENT_PAIRS) == dict.fromkeys(DIFFERENT_PAIRS, 2)


def test_equal_arguments_reuse(tmp_path):
    assert count_executions(tmp_path, EQUAL_PAIRS) == dict.fromkeys(EQUAL_PAIRS, 1)


def test_unserializable_argument_runs_uncached_and_is_named(tmp_path):
    project = Project(tmp_path)
    task = (
        "import random, recell\n@recell.task\n"
        "def add(start, values): COUNT('task'); return start.pop() + sum(values)\nstart = [recell.put(10)]"
    )
    for value in (1, 1, 2):
        call = f"random.seed(0)\nprint(add.submit(start, values=(x for x in [{value}])).result(), len(start))"
        result = project.run([task, call])
        assert (result.texts[1], result.counts["task"]) == (f"{10 + value} 1\n", 1)
        notices = result.process.stderr + result.process.stdout
        assert "Argument 'values' of add" in notices and "generator" in notices


def test_reused_name_does_not_share_results(tmp_path):
    definition = "@recell.task\ndef compute(): COUNT('task'); return {}\nprint(compute.submit().result())"
    result = Project(tmp_path).check(["import recell", definition.format(1), definition.format(2)])
    assert result.counts["task"] == 2


def test_arguments_are_frozen_at_submission(tmp_path):
    project = Project(tmp_path)
    script = """
        import numpy, recell
        @recell.task
        def increment(step, values):
            COUNT('task')
            values += step
            return int(values.max())
        values = numpy.zeros(10**6)
        refs = increment.map(range(8), values=values)
        values += 100
        print(refs.result())
    """
    assert run_script(project, script) == run_script(project, script) == f"{list(range(8))}\n"
    assert project.take_counts()[1]["task"] == 8


def test_unserializable_result_is_reported(tmp_path):
    task = "import recell, sqlite3\n@recell.task\ndef connect(): return sqlite3.connect(':memory:')"
    result = Project(tmp_path).run([task, "connect.submit().result()"], exit_code=1)
    assert "sqlite3.Connection" in result.outputs[1][-1]["evalue"]


def test_script_and_task_iterate_a_set_in_one_order(tmp_path):
    source = """
        import abc, recell
        NAMES, SKIPPED = ({f"{prefix}{index}" for index in range(20)} for prefix in "ab")
        class Reader(abc.ABC):
            first, second, third = (abc.abstractmethod(lambda self: 0) for _ in range(3))
        iterate = recell.task(lambda options: (list(NAMES), list(options["names"])))
        assert iterate.submit({"names": SKIPPED}).result() == (list(NAMES), list(SKIPPED))
        names, order = recell.task(lambda: (names := set("abcdefghij"), list(names))).submit().result()
        assert list(names) == order

        @recell.task
        def is_skipped(name):
            COUNT("membership")
            return Reader and name in SKIPPED
        assert is_skipped.submit("b3").result()
    """
    project = Project(tmp_path)
    for seed in "12":
        project.environment["PYTHONHASHSEED"] = seed
        run_script(project, source)
    assert project.take_counts()[1] == {"membership": 1}
