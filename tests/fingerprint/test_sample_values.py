"""Digests of sample values are distinct, repeatable across processes and stable across restoration."""

import gc
import json
import os
import subprocess
import sys
from pathlib import Path
from types import FunctionType, ModuleType

import pytest

from recell.fingerprint.context import DecodingContext, decode_frames
from recell.fingerprint.snapshot import snapshot_function
from recell.fingerprint.values import serialize
from tests.support.sample_values import EXPRESSIONS, PRELUDE
from tests.support.serialization import compute_digest, copy_frames, copy_value, execute_cell

DIGEST_SCRIPT = """
import json
from tests.support.sample_values import EXPRESSIONS, PRELUDE
from tests.support.serialization import compute_digest, execute_cell
execute_cell(PRELUDE, globals())
print(json.dumps({source: compute_digest(eval(source)) for source in EXPRESSIONS[::int(sys.argv[1])]}))
"""


@pytest.mark.parametrize("expression", EXPRESSIONS)
def test_digest_survives_restoration(expression):
    value = eval(expression, execute_cell(PRELUDE))
    expected = compute_digest(value)
    rebuilt = decode_frames(copy_frames(serialize(value)), DecodingContext(is_isolated=True))
    assert type(rebuilt).__qualname__ == type(value).__qualname__
    assert compute_digest(rebuilt) == expected
    assert compute_digest(copy_value(value)) == expected
    assert compute_digest(value) == expected
    if " at 0x" not in repr(value) and not isinstance(value, set):
        assert repr(rebuilt) == repr(value)


def create_instance_dicts(value):
    """Read the `__dict__` of `value` and of the objects near it. Many types create theirs only then."""
    objects = [value]
    for _ in range(4):
        instances = [item for item in objects if not isinstance(item, type | ModuleType | FunctionType)]
        for item in instances:
            getattr(item, "__dict__", None)
        objects = gc.get_referents(*instances)


# Functions that hold `value` in each way that a task can.
TASK_FUNCTIONS = """
def use_global():
    return value
def call_global():
    return value()
def use_default(item=value):
    return item
def create_closure(item):
    return lambda: item()
functions = [use_global, call_global, use_default, create_closure(value), functools.partial(print, value)]
functions += [value] * callable(value)
"""


@pytest.mark.parametrize("expression", [item for item in EXPRESSIONS if "10**9" not in item])
def test_digest_survives_submission(expression):
    namespace = execute_cell(PRELUDE)
    namespace["value"] = value = eval(expression, namespace)
    expected = compute_digest(value)
    functions = execute_cell(TASK_FUNCTIONS, namespace)["functions"]
    digests = [snapshot_function(function).digest for function in functions]
    assert compute_digest(value) == expected
    create_instance_dicts(value)
    assert compute_digest(value) == expected
    assert [snapshot_function(function).digest for function in functions] == digests
    assert compute_digest(copy_value(value)) == expected


def test_digests_are_distinct_and_independent_of_process(tmp_path):
    def compute_digests(user, hash_seed, step):
        (tmp_path / user).mkdir()
        overrides = {"PYTHONHASHSEED": hash_seed, "USER": user, "PYTHONPATH": str(Path(__file__).parents[2])}
        command = [sys.executable, "-c", DIGEST_SCRIPT, step]
        return json.loads(subprocess.check_output(command, cwd=tmp_path / user, env=os.environ | overrides))

    first, second = compute_digests("alice", "1", "1"), compute_digests("bob", "2", "-1")
    assert [source for source in EXPRESSIONS if first[source] != second[source]] == []
    assert len(set(first.values())) == len(EXPRESSIONS)
