"""What changes a function's identity, and what a loaded snapshot does."""

import importlib
import linecache
import sys
import textwrap
import traceback

import pytest

from recell.fingerprint.snapshot import load_function, snapshot_function
from recell.fingerprint.values import deserialize, serialize, set_shared_scopes
from recell.formats.errors import SerializationError
from recell.libraries.formulas import FORMULA_FUNCTIONS
from tests.support.serialization import copy_frames, execute_cell


@pytest.fixture
def write_modules(tmp_path, monkeypatch):
    """Return a function that writes local modules and unloads their earlier versions."""
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(sys, "dont_write_bytecode", True)

    def write(sources):
        for relative_path, source in sources.items():
            (tmp_path / relative_path).parent.mkdir(exist_ok=True)
            (tmp_path / relative_path).write_text(textwrap.dedent(source))
        for name in [name for name in sys.modules if name.startswith("lab")]:
            del sys.modules[name]
        importlib.invalidate_caches()
        linecache.clearcache()

    yield write
    write({})


def snapshot_cell(source):
    return snapshot_function(execute_cell(source)["run"])


def call_snapshot(snapshot, call_count=1, arguments=()):
    payloads = list(map(serialize, arguments))
    loaded = load_function(snapshot.payload.frames)
    try:
        return [
            loaded.prepare_call()(*map(deserialize, map(copy_frames, payloads))) for _ in range(call_count)
        ]
    finally:
        load_function(snapshot_function(len).payload.frames).prepare_call()
        set_shared_scopes(None)


def test_function_with_constant_slices_runs():
    assert call_snapshot(snapshot_cell("def run(): return list('abc')[:], list('abc')[1::2]")) == [
        (["a", "b", "c"], ["b"])
    ]


def test_layout_and_comments_are_not_identity():
    compact = """
        def run(x):
            try: y = [1, 2, (3, 4)]
            except KeyError: pass
            if x and y or not x: return [z for z in y if z in {"a", "b"}]
    """
    expanded = """
        unrelated = 1

        def run(x):  # comment
            try:
                y = [1, 2, (3,
                            4)]
            except KeyError:
                pass
            if (x and y
                    or not x):
                return [z
                        for z in y if z in {'a', 'b'}]
    """
    assert snapshot_cell(compact).identity == snapshot_cell(expanded).identity


@pytest.mark.parametrize(
    "template",
    [
        "def run(): return helper()\ndef helper(): return VALUE",
        "k = VALUE\ndef run(): return [k for _ in 'a'][0]",
        "k = VALUE\ndef run():\n class Local: x = k\n return Local.x",
        "k = VALUE\ngenerator = (x for x in 'a')\ndef run(): return eval('k')",
        "k = VALUE\ndef run(): return globals()['k']",
        "import pandas\nk = VALUE\ndef run(): return len(pandas.DataFrame({'x': [0, 1]}).query('x < @k'))",
        "import builtins\ndef abs(x): return VALUE\ndef run(): return builtins.eval('abs(0)')",
        "def run(*, k=VALUE): return k",
        "def run(): return run.k\nrun.k = VALUE",
        "class A:\n def f(self): return VALUE\nclass B(A):\n def f(self): return super().f()\nrun = B().f",
        "class Meta(type):\n k = VALUE\nclass A(metaclass=Meta): pass\ndef run(): return A.k",
        "import contextlib\n@contextlib.contextmanager\ndef f(): yield VALUE\n"
        "def run():\n with f() as k: return k",
        "log = []\nclass A:\n def add(self): log.append(VALUE)\ndef run(): A().add(); return sum(log)",
        "k = 0\ndef run():\n global k\n k += VALUE\n return k",
        "class A: k = 0\ndef run(): A.k += VALUE; return A.k",
        "import numpy\na = numpy.zeros(500_000)\ndef run(): a[-1] += VALUE; return a[-1]",
    ],
)
def test_reachable_state_is_identity_and_is_fresh_for_each_call(template):
    first, second = (snapshot_cell(template.replace("VALUE", value)) for value in "12")
    assert first.identity != second.identity
    assert first.identity == snapshot_cell(template.replace("VALUE", "1")).identity
    assert (call_snapshot(first, 2), call_snapshot(second, 2)) == ([1, 1], [2, 2])


@pytest.mark.parametrize(
    ("source", "is_per_definition"),
    [
        ("from lab.units import convert\ndef run(): return convert()", True),
        ("import lab.units\ndef run(): return lab.units.convert()", True),
        ("def run():\n from lab.units import convert\n return convert()", True),
        ("def run():\n import lab.units\n return lab.units.convert()", False),
        ("def run():\n from lab import units\n return units.convert()", False),
        ("from lab import units\ndef run(): return getattr(units, 'convert')()", False),
    ],
)
def test_local_module_code_is_hashed_and_shipped(write_modules, source, is_per_definition):
    def snapshot_version(factor, unrelated):
        units = (
            f"def convert():\n from .constants import FACTOR\n return FACTOR\ndef other(): return {unrelated}"
        )
        write_modules(
            {"lab/__init__.py": "", "lab/constants.py": f"FACTOR = {factor}", "lab/units.py": units}
        )
        return snapshot_cell(source)

    original, edited, unrelated = snapshot_version(1, 1), snapshot_version(2, 1), snapshot_version(1, 2)
    write_modules(dict.fromkeys(["lab/__init__.py", "lab/units.py"], "raise RuntimeError"))
    assert original.identity != edited.identity
    assert (original.identity == unrelated.identity) == is_per_definition
    assert call_snapshot(original) + call_snapshot(edited) == [1, 2]


def test_unserializable_global_of_local_module_is_rebuilt_from_source(write_modules):
    def snapshot_version(value):
        source = """
            import sqlite3
            def connect():
                from lab_settings import VALUE
                connection = sqlite3.connect(":memory:")
                connection.execute(f"create table t as select {VALUE}")
                return connection
            CONNECTION = connect()
            def run(): return CONNECTION.execute("select * from t").fetchone()[0]
        """
        write_modules({"lab.py": source, "lab_settings.py": f"VALUE = {value}"})
        return snapshot_cell("from lab import run")

    first, second = snapshot_version(1), snapshot_version(2)
    assert first.identity != second.identity
    assert call_snapshot(first) + call_snapshot(second) == [1, 2]


def test_unserializable_notebook_global_is_named():
    with pytest.raises(SerializationError, match=r"Connection.*global 'database'"):
        snapshot_cell("import sqlite3\ndatabase = sqlite3.connect(':memory:')\ndef run(): return database")


def test_traceback_shows_source_lines():
    snapshot = snapshot_cell("def run():\n    # comment\n    return 1 / 0\n")
    linecache.clearcache()
    with pytest.raises(ZeroDivisionError) as caught:
        call_snapshot(snapshot)
    frame = traceback.extract_tb(caught.tb)[-1]
    assert (frame.lineno, frame.line) == (3, "return 1 / 0")


def test_components_name_what_changed():
    template = "threshold = {}\ndef helper(): return 1\ndef run(): return helper() + threshold"
    first, second = (snapshot_cell(template.format(value)).components for value in (30, 32))
    assert [name for name in first if first[name] != second[name]] == ["threshold"]


def test_environment_has_the_distributions_that_the_code_names():
    assert list(snapshot_cell("import json, pandas\ndef run(): return json.dumps(1)").environment) == [
        "python"
    ]
    environment = snapshot_cell("def run():\n import sklearn.svm").environment
    assert {name for name in environment if not name.startswith("conda:")} == {"python", "scikit-learn"}


def test_docstring_that_only_a_library_reads_is_part_of_the_identity():
    source = "import inspect\ndef anomaly(): {!r}\ndef describe(): return inspect.getdoc(anomaly)"
    functions = [execute_cell(source.format(units))["describe"] for units in ("In K.", "In degC.")]
    assert len({snapshot_function(function).identity for function in functions}) == 2


# A module whose `run` is called with `arguments`, and the result.
SHARED_SCOPE_CASES = {
    "task_assigns_global": (
        """
        rate = 1
        def grow(): return 10 * rate
        def run(function):
            global rate
            rate += 1
            return function()
        arguments = [grow]
        """,
        20,
    ),
    "argument_assigns_global_of_stateless_task": (
        """
        count = 0
        def advance():
            global count
            count += 1
        def run(function): return function(), count
        arguments = [advance]
        """,
        (None, 1),
    ),
    "two_arguments_share_global": (
        """
        rows = []
        def add_row(): rows.append(1)
        class Reader:
            def count_rows(self): return len(rows)
        def run(function, reader): return function(), reader.count_rows()
        arguments = [add_row, Reader()]
        """,
        (None, 1),
    ),
    "decorated_arguments_are_keys": (
        """
        import functools
        def wrap(function): return functools.wraps(function)(lambda: function())
        @wrap
        def first(): pass
        @functools.cache
        def second(): pass
        UNITS = {first: "K", second: "m"}
        def run(functions): return list(map(UNITS.get, functions))
        arguments = [(first, second)]
        """,
        ["K", "m"],
    ),
    "equal_closures_stay_distinct": (
        """
        def make_counter(items): return lambda: items.append(1) or len(items)
        counter = make_counter([])
        def run(function): return counter(), function()
        arguments = [make_counter([])]
        """,
        (1, 1),
    ),
    "globals_of_argument_stay_aliases": (
        """
        config = {"levels": []}
        levels = config["levels"]
        def extend(): return levels.append(1) or config["levels"]
        def run(function): return len(config), function()
        arguments = [extend]
        """,
        (1, [1]),
    ),
}


@pytest.mark.parametrize("is_notebook", [False, True])
@pytest.mark.parametrize("case", SHARED_SCOPE_CASES)
def test_function_argument_shares_globals_with_the_task(write_modules, case, is_notebook):
    source, expected = SHARED_SCOPE_CASES[case]
    write_modules({"lab.py": source})
    scope = execute_cell(source) if is_notebook else vars(importlib.import_module("lab"))
    assert call_snapshot(snapshot_function(scope["run"]), 3, scope["arguments"]) == [expected] * 3


def test_function_argument_shares_module_with_unserializable_global(write_modules):
    source = """
        import threading
        lock, rows = threading.Lock(), []
        def count_rows(): return lock.locked(), len(rows)
        def run(function):
            with lock:
                rows.append(1)
                return function()
    """
    write_modules({"lab.py": source})
    lab = importlib.import_module("lab")
    assert call_snapshot(snapshot_function(lab.run), 2, [lab.count_rows]) == [(True, 1)] * 2


def test_function_argument_from_another_time_keeps_its_globals():
    source = "slope = {}\ndef predict(): return slope\ndef run(function): return slope, function()"
    fitted_function = execute_cell(source.format(2))["predict"]
    assert call_snapshot(snapshot_cell(source.format(None)), 1, [fitted_function]) == [(None, 2)]


@pytest.mark.optional_libraries
@pytest.mark.parametrize(
    ("module_name", "attribute"), [("formulaic.transforms", "TRANSFORMS"), ("patsy.builtins", "__all__")]
)
def test_formula_functions_are_those_of_the_library(module_name, attribute):
    names = getattr(pytest.importorskip(module_name), attribute)
    assert set(names) <= FORMULA_FUNCTIONS[module_name.partition(".")[0]]
